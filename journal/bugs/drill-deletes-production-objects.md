# drill-deletes-production-objects

**Status:** partly fixed. **Kind:** A.

**What is left:** A clone of a cluster's volumes can delete the original's objects if it starts while the original is down, cannot write to the store, or is below version 11. So can a copy that is wrongly adopted with `--moved`. Give those a copy of the store.

**Met:** in rare faults.

**Test:** `clone-that-starts-first-deletes-production-objects`

**Found by:** an independent check of 0.3.0.

In `drill-deletes-production-objects`, backups are adopted on other machines with production's settings, and a tiered topic is deleted there. Production then read 0 of its 100 records.

**Cause.** A copy has the cluster's id and its marker, and the marker was all that a broker asked of a store.

**Fix.** [The store has an owner](../store-owner.md). An adopted copy lacks its cards, at any cluster version. A clone finds its original's pulse.

**The tests.** That case, `unadopted-copy-deletes-production-objects`, `drill-before-the-raise-deletes-production-objects`, and the scripts of `store_owner.rs`.

**Why the rest stays.** While the original is silent, its clone sees exactly what a cluster sees that returns from a blackout, and that must need no operator.

**Cost.** After a real recovery or a take-over, uploads wait until an operator puts the object that the status names. A cluster that had one under 0.3.0 needs that object once, when it is upgraded.
After a restart of all brokers, objects are deleted 15 to 30 s later.
