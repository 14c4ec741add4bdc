# shedding-never-begins

**Status:** fixed. **Kind:** E.

**How it showed.** `heavy::writes_that_wait_in_line_are_not_lost_with_the_power` failed now and then, since no broker held a producer back.

**The cause.** The window judged the throughput over 60 ms, and a slow disk answers in bursts. A burst's first answers looked like a light load, so their long wait was learnt as the usual one.

**The fix** is in `a1e97be`: an interval lasts until an answer, so it holds a burst together with the silence before it. [The scheduler's entry](scheduler.md#the-window-and-bursts) has
the model's figures before and after, and the attempts that failed. The fault test [was replaced](replaced-tests.md#a-flood-that-was-no-flood) then by one whose fault makes a real queue.

**The tests.** `a_flood_is_shed_though_it_makes_a_disks_syncs_long` and `slow_disks_that_answer_in_bursts_do_not_keep_producers_waiting` drive the scheduler on a clock of their own.
We did not run them against the old window again. [steady-tests](steady-tests.md) lists the runs of the fault test.

**The cost.** If a load grows just as the disks slow down, its producers can be held for some seconds although that shortens no wait.
