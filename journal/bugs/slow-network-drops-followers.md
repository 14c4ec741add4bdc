# slow-network-drops-followers

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from runs of the tests.

**How it showed.** At `a6a1108`, `failover::a_slow_network_moves_no_leader_and_still_lets_a_dead_rack_be_replaced` failed in every whole run of the suite.

**The cause.** A leader dropped a follower at a fixed 250 ms, although the other one took 200 ms too. Its probation then grew to 16 s, and the cluster was never whole.

**The fix** came with [the calm cluster](../calm.md), in `a1e97be`. A trusted follower that is in session gets `follower.lag.max.ms`, which is 2.3 s, and only the controller
says that one broker is slower than the rest. The fault test was not changed.

**The test.** `calm::a_network_that_is_slow_for_all_costs_no_copy_and_lets_a_restarted_broker_back_in` is new, and shows it in the simulator at round trips of 200 to 300 ms.
It fails with the planted bug `slow-network-drops-followers`, which brings the 250 ms back.

**The cost.** A write can wait longer for a follower that has stalled: see [the calm cluster](../calm.md).
