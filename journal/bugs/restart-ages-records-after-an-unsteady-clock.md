# restart-ages-records-after-an-unsteady-clock

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** The wall clock dipped seven times a second for 70 s, while one of two deciders was busy. After a restart, a record with an old timestamp went 2 to 14 s after it had arrived, with `retention.ms=40s`. 0.4.0 held.

**The cause.** Each decider's store has its own `Timekeeper`, and only one that is read during a dip leaves that time uncounted. A start takes the greatest uptime for all, so the busy store's records aged by the difference at once.

**The fix.** With each date the stores pool how far their uptimes lag behind the monotonic clock. One that is ahead stands still until it lags as much. So they differ by no more than the dips between two dates.

**The tests.** `a_start_ages_no_log_of_a_store_that_alone_has_seen_the_wall_clock_dip`, and the case `restart-ages-records-after-an-unsteady-clock`.

**The cost.** Under such a clock, all logs age as slowly as the busiest store's.

**What was not built.** One `Timekeeper` behind the folder's lock, which every append would take.
