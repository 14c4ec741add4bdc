# clocks-reset-apart

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools.

**How it showed.** After a blackout all clocks were 8 days behind, and 10 s apart. Right timestamps were refused. Records with LogAppendTime got the wrong date, and 100 of 100 were deleted 2 s after the clocks were corrected.

**The cause.** The [date on record](clocks-wrong-together.md) was consulted only when clocks agreed. A run that had never seen them agree went by the latest of them.

**The fix.** Its guess is now never before the date on record, carried on by its monotonic clock (`membership/src/clocks.rs`). That date is early by the length of the outage, and by up to ten minutes more, as it is when wrong clocks agree.
So records that are stamped meanwhile age that much early, and after an outage of about an hour right timestamps are refused until the clocks are set.

**The tests.** `deletion::clocks_that_come_up_far_behind_and_apart_refuse_no_right_timestamp_and_their_return_deletes_nothing` was seen to fail without the fix. The case is `clocks-reset-apart`.

**The cost.** If the date on record is itself ahead, so is LogAppendTime until the clocks agree and are confirmed.

**Since then** the date on record has gone. [Nothing ages by a timestamp](../running-time.md), and a run that has never seen three or more clocks agree refuses none. Both tests hold unchanged.
