# standby-beside-long-transactions-gets-no-backup

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** Beside a source of 0.3.0 with overlapping transactions of 20 s, every backup of the standby took 45 s and ended with 1, and a restore found no whole one. It was a regression of [the rule for deletions](../copies-and-deletions.md) and what came with it.

**The cause.** A backup took over all of its cluster's doubts. That about transactions in part was renewed before it could pass.

**The fix.** A backup takes over only flaws and doubts of records. It has never promised whole transactions in mirrored topics, since no cut holds up a mirror, so the lack of that doubt proved nothing. A standby of a standby inherits the doubt under a name of its own, `doubt/torn/inherited`, which its backups pass over too. Promotions and `--once` report it as before.

**The tests.** The case. None backs up a standby of such a standby.

**The cost.** A backup of such a standby [may have a transaction in part](backup-of-an-unsure-standby-only-warns.md), and ends with 0.
