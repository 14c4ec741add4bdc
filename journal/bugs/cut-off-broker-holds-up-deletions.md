# cut-off-broker-holds-up-deletions

**Status:** open, no time. **Kind:** E.

**What is left:** If one of the first three brokers is cut off from its peers but reaches the object store, and the others restart together, they delete no object. Stop that broker, or mend its link.

**Met:** in rare faults.

**Test:** `a_restarted_cluster_deletes_beside_a_cut_off_broker`, `cut-off-broker-stops-all-deletions`.

**Found by:** an independent check, by reading.

**How it showed.** A deleted topic's objects were still there after 90 s. They go if that broker is dead (`a_restarted_cluster_deletes_beside_a_dead_broker`).

**The cause.** The cut-off broker is live by its own old metadata, and goes on beating [the pulse](../store-owner.md) with the old runs. So the pulse neither names a new run nor stands still, and no new run holds the store.
By the code, retention in the store and erasure wait too.

**A fix to try.** A run that has had no controller for some beats stops beating. But a clone could then pass for an original that has only lost its quorum, and delete its objects.
