# cut-off-broker-holds-up-deletions

**Status:** fixed. **Kind:** E.

**Found by:** an independent check, by reading.

**How it showed.** A deleted topic's objects were still there after 90 s. They go if that broker is dead (`a_restarted_cluster_deletes_beside_a_dead_broker`).

**The cause.** The cut-off broker is live by its own old metadata, and goes on beating [the pulse](../store-owner.md) with the old runs. So the pulse neither names a new run nor stands still, and no new run holds the store.
By the code, retention in the store and erasure wait too.

**The fix.** [There is no pulse any more](../timelines.md). A restart of the processes keeps the timeline, so the others delete at once.

**The tests.** `a_restarted_cluster_deletes_beside_a_cut_off_broker` and `cut-off-broker-stops-all-deletions`, which both failed before.
