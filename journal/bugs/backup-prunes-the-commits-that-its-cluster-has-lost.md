# backup-prunes-the-commits-that-its-cluster-has-lost

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** A survivor that has missed a group's commit takes over by the runbook. While the alarm is open, `shoal backup --keep 1` exits with 0, warns of nothing, and deletes the only backup with that commit. It breaks N4, and 0.5.0 has it too.
A mirror now keeps the commit in the same history. By reading, lost users, ACLs, quotas and configs go the same way.

**The cause.** `Store::make` (`mirror/src/backup/mod.rs`) compares only records and topics with the last backup, and nothing holds `Store::prune` back while the cluster has an alarm.

**The fix.** `mirror/src/backup/alarms.rs`. A backup that ends under an open alarm warns, and does not count for `--keep`, so the earlier ones stay until an operator has acknowledged the alarm.
If it lacks a commit of the last whole backup, or has an earlier one, it is not whole, and a restore passes over it. After lost decisions, so it is if any config, right, quota or setting differs. `--full` waives only this second rule.

**What was turned down.** To call every backup under an alarm flawed takes less code. But one unread alarm about a bad sector would then make a restore take a backup that is weeks old.

**The tests.** `no_backup_under_an_alarm_replaces_an_earlier_one_and_one_that_lacks_something_is_not_whole`, and the case.

**The cost.** Backups pile up while an alarm is open. A group that is deleted or taken back meanwhile makes them exit with 1. A `shoal backup` of 0.5.0 still counts them.
