# clone-from-before-the-upgrade-deletes-production-objects

**Status:** fixed. **Kind:** A.

**Found by:** an independent check on real processes.

Machines that were cloned under 0.4.0 start beside a production at version 12, and delete a tiered topic. Production then read 0 of its 200 records.

**Cause.** Version 12 stopped the pulse, and left the cards in `CLUSTER/owner`. By 0.4.0's rules that is a store of the clone's own, whose original is silent.

**Fix.** Opening a timeline replaces the cards of the cluster's own lineage by one of a lineage that nobody has, and a claim replaces all. To 0.4.0 the store is then another cluster's. An adopted drill has another lineage, so it leaves production's cards.

**The test.** `clone-from-before-the-upgrade-deletes-production-objects`.

**Cost.** A clone, or a copy that is adopted with `--moved`, retires its original's cards if it is raised first. The original then uploads nothing until its own raise, and its status says that it does not own the store. Retiring them only at the claim would have left production exposed until then.
