# voters-go-back-beside-one-dead-machine

**Status:** limit. **Kind:** A.

**Feature:** disks.

**What is left:** If every broker that is up has gone back to a snapshot, and the others are one machine or one rack, or joined later, a partition that had moved to those gives offsets out again. Its records are set aside, with an alarm, when their holder returns. Users, ACLs and configs that only a broker without a vote knew of stay lost.

**Met:** in rare faults.

**Test:** `one_dead_machine_is_not_waited_for_and_sets_aside_what_all_others_have_forgotten`.

**Found by:** an independent check of 0.4.0, as the rest of [old-voters-go-on-without-a-later-one](old-voters-go-on-without-a-later-one.md).

**Two histories:** In one, the power fails, and machine A does not return. In the other, a partition first moves to A and broker 0 and takes a write, and after the power cut every disk but A's is put back to before the move. All that run hold the same bytes in both, and the first must serve, since one dead machine must not stop the cluster.

[The rule](../waiting-for-a-later-isr.md) waits for any more than that. Brokers that joined after the snapshot are on no list, so nothing could wait for any number of them.

**What does happen.** The test plays both. The old replicas lead at once. In the second history A's return raises the alarm of lost decisions, and A sets its records aside.
