# first-transaction-stops-a-far-standby

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** With a standby 40 ms from its mirror, a first wide transaction stops all copying for minutes. A transaction in 1,000 partitions stopped it for 100 to 140 s. With 3,000 groups a cut took over 10 s. It broke Q33, M2, M9.

**The cause.** Each partition's first staged write took three round trips, under one lock. Each group's commit took two, with 16 groups at once, and the groups were described and measured on both sides for each cut.

**The fix.** Stages are made and located once for each write of many partitions. Coordinators are found 500 at once, and commits go in up to 64 pipelines. A cut reads only commits, with eight requests at once. The rest between two cuts is 2 s at most, and no longer 30.

`verify` waits for the next cut of a mirror that is alive, for up to 30 s. A moved group's request still waits only 10 s from a cut's beginning.

**The tests.** `a_comparison_waits_for_the_next_cut_of_a_mirror_that_is_alive`, and the cases of this name, `moved-group-starves-between-slow-cuts` and `verify-fails-between-slow-cuts`.

**The cost.** Up to 64 connections to the standby. A source whose cuts are slow is asked more often.
