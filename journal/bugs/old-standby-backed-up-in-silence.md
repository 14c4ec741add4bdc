# old-standby-backed-up-in-silence

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** A mirror into a standby of cluster version 10 died amid a backlog, with 400 transactions in one topic and none in the other. The standby's backup gave no warning.

**The cause.** It warned only if some mirrored transaction was open. A partition that lacks the records has none open.

**The fix.** Before version 11, every backup with a mirrored topic warns. That [it only warns](backup-of-an-unsure-standby-only-warns.md) stays open: the backup is as torn as it was.

**The test.** The case failed before.

**The cost.** It warns even if nobody uses transactions, until the version is raised.
