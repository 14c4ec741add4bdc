# static-member-and-rebalance-wait-for-each-other

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** The first static member restarted with `group.protocol=consumer` amid a classic rebalance. The group stood for 40 s, while Java sent 78,000 heartbeats. It holds on Kafka.

**The cause.** The newcomer was told to wait for the rebalance, and that waited for the classic member of the same instance.

**The fix.** That member is removed, so the rebalance ends, and the group then changes its protocol (`Classic::stop_waiting_for`). The refusal in between takes 100 ms, as that of a coordinator that loads.

**The tests.** The case, `a_rebalance_does_not_wait_for_a_static_member_that_waits_for_it` and `nor_does_a_group_of_one`.

**The cost.** The member's partitions go to the others for one round.
