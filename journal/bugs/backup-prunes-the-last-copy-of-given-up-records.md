# backup-prunes-the-last-copy-of-given-up-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** After damaged records of a compacted topic are given up, the next backup succeeds without them, and `--keep` deletes the backup that has their last copy. A compacted topic of one replica is backed up. A record in the middle of its log is then damaged, and given up as the runbook says. The next `shoal backup --keep 1` ends with 0, warns of nothing, and deletes the first backup.

**The cause.** A partition that is copied afresh was compared with the last backup only at that one's end.

**The fix.** A backup notes each placeholder that it is given, and fails if the last backup has records at those offsets. It names `--full`.

**The tests.** `records_that_were_given_up_fail_a_backup_only_if_the_last_one_has_them`, and the case.

**The cost.** One extent of the last backup is read for each placeholder.
