# store-on-record-is-removed-all-the-same

**Status:** limit. **Kind:** A.

**Feature:** tiering.

**What is left:** If the old object store is removed before `shoal store claim` has accepted the new one, the records that only the old one had are lost. The claim and the status name their offsets.

**Met:** in rare faults.

**Two histories:** In one, the brokers restart with the store on record, and upload to it. In the other, that store was copied first, and is removed after the uploads. No broker can see the copy or the plan, and in the first history it must upload and free its disk.

**Test:** `store-on-record-is-removed-all-the-same`, `a_store_has_moved_only_once_every_broker_has_the_new_one_and_that_has_every_object`.

**Found by:** an independent check of 0.4.0, as the rest of [most-brokers-keep-the-old-store](most-brokers-keep-the-old-store.md).
