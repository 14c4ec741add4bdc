# standby-compacts-input-whose-output-it-lacks

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** The tombstones of 100 orders arrived while their invoices lagged. The forced promotion took the group back to 0, and it found no order.

**The cause.** [Deletions wait for a horizon](../copies-and-deletions.md), but a copy compacted up to its own end.

**The fix.** From cluster version 11 on, a mirrored partition is compacted only up to an end that its mirror has noted. The mirror reads that end before a horizon, and notes it once the copy has reached the horizon. After a forced promotion, compaction [waits for the groups](promotion-expires-the-input-that-was-held.md).

**The tests.** The case, and `no_record_beyond_the_limit_replaces_another`.

**The cost.** While any partition is behind, nothing new is compacted at a standby, nor is anything under a mirror of 0.3.0. Each busy compacted topic costs a record of metadata every 5 s.
