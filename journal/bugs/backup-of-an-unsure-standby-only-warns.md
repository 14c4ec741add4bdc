# backup-of-an-unsure-standby-only-warns

**Status:** open, tried. **Kind:** B.

**What is left:** A backup may hold a transaction in part, with a warning but exit code 0, if its cluster is a standby before cluster version 11, or one whose source does not show which markers belong together.

**Met:** in one fault.

**Test:** `backup-of-an-unsure-standby-only-warns`.

**Found by:** reasoning, while [its sibling](backup-of-a-standby-may-tear-a-transaction.md) was fixed.

**How it showed.** A mirror into a standby of version 10 was killed between two markers, and the restored backup had the transaction in one topic of two.

**The cause.** Such a standby has no ties, or ties that may lack a part. That is so beside a source of 0.3.0, another standby, or [Kafka's older producers](kafkas-older-markers-are-tied-by-clocks.md).
The backup and its restore warn, and `backup list` says that it may be torn. Before version 11 they do so whenever it has a mirrored topic.

**What failed.** c37503a6 ended such backups with 1. A busy standby is never without such a doubt, so [it got no backup at all](standby-beside-long-transactions-gets-no-backup.md).
