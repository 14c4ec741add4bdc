# old-standby-backed-up-in-silence

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** A mirror into a standby of cluster version 10 died amid a backlog, with 400 transactions in one topic and none in the other. The standby's backup gave no warning.

**The cause.** It warned only if some mirrored transaction was open. A partition that lacks the records has none open.

**The fix.** In 0.4.0 every such backup warned, and [was as torn as before](backup-of-an-unsure-standby-only-warns.md). A standby below cluster version 12, or without a cut, now gets no backup.

**The tests.** `backup-of-an-unsure-standby-only-warns` and `backup-amid-a-backlog-passes-for-whole` demand those refusals.
