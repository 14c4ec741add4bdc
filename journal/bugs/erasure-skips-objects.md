# erasure-skips-objects

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `erasure-skips-objects` DeleteRecords takes the first record of an object. It was still in the store after twice the erasure deadline.

**The cause.** Objects went only whole.

**The fix.** From cluster version 11 a leader writes an object that the start has cut again, from the start on, and deletes the old one once it has read the new one back (`tier/src/erasure.rs`).
It waits an hour first, or a third of the deadline, since some applications delete every few seconds.

Each attempt has a name of its own, so a garbled put overwrites nothing. The old object counts for as long as it is there, so a garbled one raises no alarm. A reader that misses the old one looks for its successor.

At first a garbled attempt stayed beside the sound one that followed it, and outranked the next erasure's. The second script showed that. An erasure now deletes every earlier form of its object.
A put that failed may land late, so the leader looks again after 30 s. No test shows that need.

**The tests.** The case, `deleted_records_leave_their_object_and_their_batch_although_the_store_garbles_at_first` and `erasures_amid_failovers_and_a_troubled_store_cost_no_record_and_raise_no_alarm`.

**The cost.** Up to 32 MiB are written and read twice, for each partition and wait in which its start has moved into an object.
