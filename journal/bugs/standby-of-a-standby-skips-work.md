# standby-of-a-standby-skips-work

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** A was mirrored to B, and B to C. B had a group's commit of 100 and none of its 100 invoices. A forced promotion of C left the group at 100, and ended with 0.

**The cause.** A mirror took its source's newest commits for safe once it had all of that source's records.

**The fix.** A commit is safe only as far as a forced promotion of the source would leave it. Backups, `--once` and running mirrors share that step (`mirror/src/cluster/standby.rs`).

**The tests.** The case.

**The cost.** A mirror of a standby lists its groups twice. Any mirror of a Shoal now fails without Describe on the source's cluster, which the guide has always asked for.
