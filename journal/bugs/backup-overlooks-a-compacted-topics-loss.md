# backup-overlooks-a-compacted-topics-loss

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `backup-overlooks-a-compacted-topics-loss`: N78. The only disk of a compacted topic is lost, and a leader is forced. In the control the topic is not compacted. On 0.3.0 it says: "the cluster has lost 100 records of the last backup, and the next says: Copied 72 B in 75.7ms. Backup 2-6c15e6ab holds 72 B in 1 partition. Deleted 1 older backup."

**The cause.** A compacted topic began afresh, so nothing was compared with the last backup.

**The fix.** The last backup's end and last batch are compared. The cluster is also asked where that batch's leader epoch ended, which no compaction hides. A backup of 0.3.0 names no epoch, so the first after it has only the other two checks.

**The tests.** The case, and `backup-overlooks-a-loss-that-has-grown-over`.
