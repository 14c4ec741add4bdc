# old-restore-drops-the-added-markers

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** The command of 0.3.0 restored a standby's backup that [lists a lacking marker](backup-of-a-standby-may-tear-a-transaction.md). The transaction was in one topic of two, and it ended with 0.

**The cause.** 0.3.0 passes over that list, and the manifest's format had not risen.

**The fix.** A manifest with such a list has format 2, which 0.3.0 refuses. All others keep format 1.

**The test.** The case failed before.

**The cost.** 0.3.0 cannot list a folder that holds such a backup either, or add to that backup.
