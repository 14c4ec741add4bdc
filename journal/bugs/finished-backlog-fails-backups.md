# finished-backlog-fails-backups

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** A standby had copied a backlog of 1,200 transactions from a cluster of 0.3.0, where one more was open. Its backup took 45 s and ended with 1. It was a regression of [the fix for torn backups](backup-of-a-standby-may-tear-a-transaction.md), and in no release.

**The cause.** A backlog's note fails a backup, and passed only once the transactions that were open at its end were known not to have committed. Such a source cannot tell.

**The fix.** Once the copy has reached those ends, and the source cannot tell about a transaction that is open there, the note gives way to the one that says just that. A backup then warns, and a forced promotion still ends with 1.

**The tests.** The case and `single-copy-leaves-its-backlog-note` failed before. None has a standby as the source.

**The cost.** Such a backup [is not vouched for](backup-of-an-unsure-standby-only-warns.md).
