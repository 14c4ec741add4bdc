# drill-deletes-production-objects

**Status:** partly fixed. **Kind:** A.

**What is left:** A copy of a cluster that starts from cloned volumes, or that is wrongly adopted with `--moved`, can still delete the original's objects. So can a drill of a cluster that has yet to reach version 11. Give those a copy of the store.

**Met:** in rare faults.

**Test:** `unadopted-copy-deletes-production-objects`

**Found by:** an independent check of 0.3.0.

In `drill-deletes-production-objects`, backups are adopted on other machines with production's settings, and a tiered topic is deleted there. Production then read 0 of its 100 records.

**Cause.** A copy has the cluster's id and its marker, and the marker was all that a broker asked of a store.

**Fix.** [The store has an owner](../store-owner.md). The drill reads it, and changes nothing.

**Cost.** After a real recovery or a take-over, uploads wait until an operator puts the object that the status names.
