# mirror-copies-commits-of-a-partition-that-has-parted

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** The source had lost 100 records, and its group read on in new ones. The mirror copied that commit, and the group never got 70 records that only the standby had.

**The cause.** Commits were copied whatever the copy of the records found.

**The fix.** A commit is copied only if the source has been seen to hold the copy's last batch in its present leader epoch. None becomes safe unless that holds for every partition.

**The tests.** The case.

**The cost.** After an election at the source, a partition's commits may come a second later.
