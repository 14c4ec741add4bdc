# drill-deletes-production-objects

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

In `drill-deletes-production-objects`, backups are adopted on other machines with production's settings, and a tiered topic is deleted there. Production then read 0 of its 100 records.

**Cause.** A copy has the cluster's id and its marker, and the marker was all that a broker asked of a store.

**Fix.** [The store has an owner](../store-owner.md). An adopted copy lacks its cards, at any cluster version. A clone finds its original's pulse.

**The tests.** That case, `unadopted-copy-deletes-production-objects`, `drill-before-the-raise-deletes-production-objects`, and the scripts of `store_owner.rs`.

**Cost.** After a real recovery or a take-over, uploads wait until an operator puts the object that the status names. A cluster that had one under 0.3.0 needs that object once, when it is upgraded.
After a restart of all brokers, objects are deleted 15 to 30 s later.

## The second fix

A clone that started while its original was silent still passed for it, since it sees just what a cluster sees that returns from a blackout. So both now begin [a timeline](../timelines.md), and neither deletes older objects until an operator claims them.
That has replaced the deed and the pulse. `clone-that-starts-first-deletes-production-objects` failed before, and `after_a_blackout_a_cluster_deletes_only_its_new_objects_until_the_store_is_claimed` is its script.
[A clone with its voters' memory](clone-with-its-memory-is-the-original.md) is a limit.
