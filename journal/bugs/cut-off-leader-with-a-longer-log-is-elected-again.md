# cut-off-leader-with-a-longer-log-is-elected-again

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** After a blackout, a cut-off replica can be elected again and again.

**What is left:** After a blackout, a broker that has the longest log of a partition and reaches neither follower is elected again and again. The partition takes no write until the cut ends.

**Met:** in rare faults.

**Test:** `a_cut_off_leader_makes_way_after_a_blackout_though_its_log_is_longer`.

**Found by:** a script of [unvouched-leader-stays](unvouched-leader-stays.md), when it was moved from cluster version 10.

**How it shows.** The leader has one uncommitted record more than its followers. It gives way and is elected again about four times a second, with two events each time. A partition that was never written does the same. Nothing is lost.

**The cause.** The election demands a log that covers every member's, since both followers are suspects. Nothing keeps a leader that cannot be done without from giving way.

**A fix to try.** Let it stay once it has won such an election, and say in the status that it reaches no follower. To elect a follower would lose an acknowledged record if both have old disks.
