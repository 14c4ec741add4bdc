# restart-ends-doubt-of-leap-forward

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fix of [clocks-wrong-together](clocks-wrong-together.md).

**How it showed.** With clocks 4,000 s ahead and a retention of an hour, 100 of 100 records that were under a minute old were deleted.

**The cause.** A start allowed ten minutes for the age of the date on record, also while the clocks were in doubt.

**The fix.** They are not allowed while a broker is on record as having leapt.

**The tests.** `a_restart_does_not_end_the_doubt_about_a_leap_of_little_over_an_hour`, and the case of this name. Both fail without the fix.

**The cost.** None was seen.
