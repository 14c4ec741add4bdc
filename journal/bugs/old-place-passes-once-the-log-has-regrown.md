# old-place-passes-once-the-log-has-regrown

**Status:** open, not reproduced. **Kind:** A.

**What is left:** A consumer that was not started again after a restore can still commit its old place within a transaction, or once new records have passed that place, and its group then misses some.

**Met:** in rare faults.

**Found by:** reasoning, while [its sibling](restore-in-place-keeps-a-commit-past-the-end.md) was fixed.

Without a leader epoch, the second looks like any other commit. The first could be asked about as plain commits are, which was not built. The guide says to start consumers again before producers.
