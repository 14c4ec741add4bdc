# cut-off-leader-with-a-longer-log-is-elected-again

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** After a blackout, a cut-off replica with the longest log stops its partition.

**What is left:** After a blackout, a broker that has the longest log of a partition and reaches neither follower is elected again every 10 s. The partition takes no write until the cut ends.

**Met:** in rare faults.

**Test:** `a_cut_off_leader_makes_way_after_a_blackout_though_its_log_is_longer`.

**Found by:** a script of [unvouched-leader-stays](unvouched-leader-stays.md), when it was moved from cluster version 10.

**How it shows.** The leader has one uncommitted record more than its followers. It gave way and was elected again about four times a second, with two events each time. A partition that was never written does the same. Nothing is lost.

**The cause.** The election demands a log that covers every member's, since both followers are suspects.

**What was mended.** A leader that has made way and won again now stays for 10 s. `but_it_is_not_elected_again_and_again` shows that.

**Why writes still wait.** The same reports come from another history, in which that record was acknowledged, and all three disks have since gone back: the followers' to before the record, and the leader's to before its high watermark. To elect a follower would then lose it.

**A fix to try.** Pass the leader's last records to a follower through a third broker.
