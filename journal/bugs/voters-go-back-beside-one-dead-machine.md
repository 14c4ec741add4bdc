# voters-go-back-beside-one-dead-machine

**Status:** open, no time. **Kind:** A.

**Feature:** disks. **Title:** Beside one dead machine, a rollback of all others gives offsets out again.

**What is left:** If every broker that is up has gone back to a snapshot, and the others are one machine or one rack, or joined later, a partition that had moved to those gives offsets out again. Its records are set aside, with an alarm, when their holder returns. Users, ACLs and configs that only a broker without a vote knew of stay lost.

**Met:** in rare faults.

**Test:** `beside_one_dead_machine_no_offset_is_given_out_again_and_it_keeps_what_all_others_have_forgotten`.

**Found by:** an independent check of 0.4.0, as the rest of [old-voters-go-on-without-a-later-one](old-voters-go-on-without-a-later-one.md).

**Two histories:** In one, the power fails, and machine A does not return. In the other, a partition first moves to A and broker 0 and takes a write, and after the power cut every disk but A's is put back to before the move. All that run hold the same bytes in both, and the first must serve, since one dead machine must not stop the cluster.

[The rule](../waiting-for-a-later-isr.md) waits for any more than that. Brokers that joined after the snapshot are on no list, so nothing could wait for any number of them.

**What does happen.** The test plays both. The old replicas lead at once. In the second history A's return raises the alarm of lost decisions, and A sets its records aside.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Keep the last metadata index in the object store, if there is one. Offer to wait for every broker.
