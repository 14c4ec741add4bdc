# leader-that-two-cannot-reach-stays

**Status:** open, not reproduced. **Kind:** E.

**Feature:** failover. **Title:** A leader of four replicas can stay although two cannot reach it.

**What is left:** With four replicas and `min.insync.replicas=3`, a leader that hears no TCP from two followers can keep its partition for over 15 s, although the fourth replica reaches all.

**Met:** in rare faults.

**Found by:** the simulator's seed 900002427, at `bcb67db6`.

The cut was one way, and came just after the topic was made. Nobody wrote. In 23 of 25 runs the leader gives way in time, by design after 10 s: 4 s until a follower misses it, and 5.5 s of that word.
In one of the others, the leader too noticed 3.5 s later than usual. The cause is not known. A link that is opened anew may restart the followers' count.

At `91843937` all 300 runs of `an_idle_leader_that_two_of_three_followers_cannot_reach_gives_way`, with two sets of dice, were in time. So that test is no longer expected to fail. No change was aimed at this bug, and it is not known which one has hidden or mended it.
