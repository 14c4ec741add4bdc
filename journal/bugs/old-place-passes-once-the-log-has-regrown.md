# old-place-passes-once-the-log-has-regrown

**Status:** partly fixed. **Kind:** A.

**What is left:** A consumer that was not started again after a restore can still commit its old place once new records have passed that place, and its group then misses some.

**Met:** in rare faults.

**Test:** `old-place-passes-once-the-log-has-regrown`.

**Found by:** reasoning, while [its sibling](restore-in-place-keeps-a-commit-past-the-end.md) was fixed.

Before new records pass it, such a commit is taken back, [also in a transaction](old-place-passes-in-a-transaction.md). Afterwards, and without a leader epoch, it has the same bytes as that of a consumer which has read them. Demanding that the group has asked for its offsets since the restore would not tell them apart: a member does so in the rebalance, and its application may still commit what it remembers. The guide says to start consumers again before producers.

**How it showed.** A topic was restored to 100 records, and got 100 more. A member that had kept running then committed its old place of 150 without a leader epoch, and the group missed 50 records. It misses none if that commit comes before the new records.
