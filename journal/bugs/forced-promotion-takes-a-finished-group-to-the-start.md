# forced-promotion-takes-a-finished-group-to-the-start

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fix that had brought it.

**How it showed.** A group had read all 100 records before the mirror began. Another application had a transaction open, and a forced promotion took the group to 0.

**The cause.** No commit was [safe](../two-commits.md) while an earlier transaction was open, since that might be its output, with a late marker.

**The fix.** After a second, the mirror asks the source's coordinators about those producers (`mirror/src/horizon.rs`). One with no commit under way holds nothing up. A Shoal tells that to whoever may describe the cluster. Kafka needs Describe on the transactional ids, which the guide now lists. Without that, or from 0.3.0, the mirror waits as before.

**The tests.** The case, and `late-marker-makes-a-standby-skip-work` for the other side.
