# drill-of-backups-without-a-store-passes-for-the-owner

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools.

**How it showed.** In `drill-of-backups-without-a-store-passes-for-the-owner` production is recovered from backups, and later gets a store. A drill adopts the same backups, and deletes a tiered topic. Production read 0 of its 100 records.

**The cause.** An adoption was dated only if the cluster had a store, so that an undated one could take its first store unasked. Both clusters therefore had one [lineage](../store-owner.md).

**The fix.** From cluster version 11 every adoption and take-over is dated. Such a cluster may take a store that has neither cards nor records.

**The tests.** The case, and `an_adoption_is_dated_although_there_is_no_store_yet`.
