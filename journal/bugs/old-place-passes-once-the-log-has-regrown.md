# old-place-passes-once-the-log-has-regrown

**Status:** open, no time. **Kind:** A.

**What is left:** A consumer that was not started again after a restore can still commit its old place within a transaction, or once new records have passed that place, and its group then misses some.

**Met:** in rare faults.

**Test:** `old-place-passes-once-the-log-has-regrown`.

**Found by:** reasoning, while [its sibling](restore-in-place-keeps-a-commit-past-the-end.md) was fixed.

Without a leader epoch, the second looks like any other commit. The first could be asked about as plain commits are, which was not built. The guide says to start consumers again before producers.

**How it showed.** A topic was restored to 100 records, and got 100 more. A member that had kept running then committed its old place of 150 without a leader epoch, and the group missed 50 records. It misses none if that commit comes before the new records. The case does not try a transaction.
