# timestamps-stand-still

**Status:** fixed. **Kind:** A.

**Found by:** the simulator's seeds.

**How it showed.** In the simulator's seed 91003366, at `eaaf552`, retention deleted a record of a topic with `LogAppendTime` 2.2 s after it was written, where `retention.ms` was 2,492.
Its leader's wall clock had been set back by eleven days, 0.4 s before the write.

**The cause.** A broker carries the agreed date forward only by the time that has passed on both of its clocks, so that a jump makes nothing older. When the wall clock is set back, that time is zero until
the date is next compared, about a second later. That is the safe side for judging an age, but the wrong side for a timestamp, from which the age is later counted. Such records bore a time that was up to that second early.

**The fix.** While the wall clock is behind its own last reading, a timestamp goes on by the monotonic clock. A jump forward of either clock still moves no timestamp.

**The test.** `timestamps_go_on_when_the_wall_clock_is_set_back`, in `crates/base/src/cluster_time.rs`, was seen to fail without the fix. The seed passes with it.

**The cost.** None.

**What an independent check found,** by reading. A clock that is behind by less than the 2 s within which clocks count as agreeing is still believed, so its timestamps are that early, and retention with them.
That is the precision of the agreed date, with or without a jump, and the simulator's check allows for it.
