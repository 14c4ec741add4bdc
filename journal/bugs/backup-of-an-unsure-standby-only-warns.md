# backup-of-an-unsure-standby-only-warns

**Status:** fixed. **Kind:** B.

**Found by:** reasoning, while [its sibling](backup-of-a-standby-may-tear-a-transaction.md) was fixed.

**How it showed.** A mirror into a standby of version 10 was killed between two markers, and the restored backup had the transaction in one topic of two. The backup and its restore warned, and ended with 0.

**The cause.** Such a standby had no ties, or ties that might lack a part. That was also so beside a source of 0.3.0, another standby, or [Kafka's older producers](kafkas-older-markers-are-tied-by-clocks.md).

**The fix.** No standby is unsure. It has a cut, [which its backup takes over](../backups-of-standbys.md), or the backup is refused. One that 0.4.0 has made with that warning is restored only with `--accept-loss`.

**What failed.** c37503a6 ended such backups with 1. A busy standby was never without such a doubt, so [it got no backup at all](standby-beside-long-transactions-gets-no-backup.md).

**The tests.** The case failed before, when it demanded only a whole restore. `old-backup-in-doubt-is-restored-only-on-request` checks the old backups.
