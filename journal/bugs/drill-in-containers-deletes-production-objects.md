# drill-in-containers-deletes-production-objects

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of [the store's owner](../store-owner.md), before its release.

**How it showed.** In `drill-in-containers-deletes-production-objects` a drill has production's addresses and machine id. It deleted a topic, and production read 0 of 100 records.

**The cause.** One card from the same machine id and address made the store a cluster's own.

**The fix.** Neither counts any more. A cluster that has branched gets the store only by a deed that names its lineage.

**The tests.** The case.

**The cost.** A recovery in place and a take-over need that deed too.
