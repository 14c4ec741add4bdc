# store-on-record-is-removed-all-the-same

**Status:** open, no time. **Kind:** A.

**Feature:** tiering. **Title:** Removing the old store too early loses records.

**What is left:** If the old object store is removed before `shoal store claim` has accepted the new one, the records that only the old one had are lost. The claim and the status name their offsets.

**Met:** in rare faults.

**Two histories:** In one, the brokers restart with the store on record, and upload to it. In the other, that store was copied first, and is removed after the uploads. No broker can see the copy or the plan, and in the first history it must upload and free its disk.

**Test:** `store-on-record-is-removed-all-the-same`.

**Found by:** an independent check of 0.4.0, as the rest of [most-brokers-keep-the-old-store](most-brokers-keep-the-old-store.md).

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Let the operator announce a move first, and trim no local record from then until the claim. What a broker does today is held by `a_store_has_moved_only_once_every_broker_has_the_new_one_and_that_has_every_object`.

**That would not do.** An announcement protects only an operator who follows the steps, and those lose nothing today. The case has none. Until its second restart no broker is given anything but the store on record, and a copy only reads that.
So a broker that keeps those records on its disk must do so in every cluster, and then no disk is ever freed. From the second restart on, brokers could fetch what the new store lacks from the old one, but they may lack its keys, and it can be removed first. Nothing was built, and nobody else has checked this.
