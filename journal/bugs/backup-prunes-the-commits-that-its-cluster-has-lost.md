# backup-prunes-the-commits-that-its-cluster-has-lost

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** A backup ignores its cluster's loss alarm.

**What is left:** After a recovery that has lost commits, the next backup succeeds without them, and `--keep` deletes the backup that has their last copy. Stop the backups before a recovery, until its alarm is acknowledged.

**Met:** in rare faults.

**Test:** `backup-prunes-the-commits-that-its-cluster-has-lost`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** A survivor that has missed a group's commit takes over by the runbook. While the alarm is open, `shoal backup --keep 1` exits with 0, warns of nothing, and deletes the only backup with that commit. It breaks N4, and 0.5.0 has it too.
A mirror now keeps the commit in the same history. By reading, lost users, ACLs, quotas and configs go the same way.

**The cause.** `Store::make` (`mirror/src/backup/mod.rs`) compares only records and topics with the last backup, and nothing holds `Store::prune` back while the cluster has an alarm.

**A fix to try.** Let a backup under an open alarm warn, delete no other and not count for `--keep`.
