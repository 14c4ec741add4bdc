# flood-refuses-writes

**Status:** partly fixed. **Kind:** E.

**Feature:** producing. **Title:** Very slow disks refuse a burst, and do not hold it back.

**What is left:** A burst is refused with a retriable error if the disks need over half a second for a write of 8 MB, and its producers' time-out is short. Nothing that was acknowledged is lost. Set quotas. `floods::nor_is_one_that_the_disks_need_seconds_for` is expected to fail.

**Met:** in overload.

**Test:** `nor_is_one_that_the_disks_need_seconds_for`.

**Found by:** a trial of a flood, before the survey of `a6a1108` listed it.

**How it showed.** Producers were refused 2,500 times for too few replicas ([fairness](../fairness.md)). That run has not been repeated.
An independent check then showed a plainer refusal: with syncs of 50 ms and 200 connections that each write 500 kB, over 1,100 of 1,200 writes were answered with a time-out. Once one write has waited 2.8 s, the leader gives up on all, and refuses the next at once.

**The cause** was not the disks. A link carries 16 MiB that its follower has not synced. A partition that found this window full was fed like a follower that is catching up: one megabyte, and then nothing until that was synced.
So a flood slowed its own partition to a sixteenth, 20 MB a second here, and kept it there. The 64 MiB that a broker takes on then needed over 3 s.

**The fix.** A partition whose producers are waiting for that follower has a queue of its own, whose rounds overlap until half the window is in flight (`replication/src/catch_up/rounds.rs`). The other half is left to partitions that are not behind.
Rebuilds, and followers that no write waits for, go on as before.

A second fix bounds what is taken on by the speed of the leader's own disk (`Wal::bearable_backlog`). Heavy producers wait while more is unanswered than it writes in 0.75 s, or 8 MiB if that is more.
`floods::one_that_slow_disks_need_seconds_for_is_held_back_within_a_stock_clients_timeout` shows it for syncs of 150 to 450 ms. At 600 ms, 83 of 100 writes were still refused: five such syncs are longer than a leader waits, and its broker is soon demoted anyway.

A third fix counts what other leaders send too: heavy producers wait while the WAL has 16 MiB before it ([flood](../flood.md#a-broker-past-its-limit)).
Without it, `floods::nor_is_one_at_three_leaders_that_follow_each_other` had 69 writes refused.

**The tests.** `floods::a_burst_that_overflows_the_links_is_not_refused`, in the simulator. Without the fix it refused 34 of 100 writes. The case `overload-refuses-nothing` got 75 and 90 of its 1,200 writes through without the fix, and all of them in five runs of
five with it, on a very busy machine. Its verdict does depend on the machine's speed.

**Attempts that failed.**

- We let a broker that may shed load take on only what it had answered in the last second, and 8 MiB at first. 146 writes of the case were acknowledged where 71 had been, and it broke `a_flood_is_shed_though_it_makes_a_disks_syncs_long`.
- The first form of the fix sent a partition back to the slow queue whenever its batches had left memory. The simulator's test passed, and the case got no more than 702 writes through.
- To hold writers back only while whole frames queue at the leader's disk left 83 of 100 refused at 600 ms. It does not bound what queues at followers.

A fourth fix covers slow followers, with [a bound for each](../admission-by-delivery.md): `a_flood_is_held_back_for_disks_that_only_the_followers_have`. What is left is a burst whose producers give up after 5 s.

**The cost.** A disk that needs over 100 ms for 8 MB may take a flood more slowly. During a flood, a write to another partition on the same link may queue behind 8 MiB at the follower, where it was one. We did not measure that.
