# restart-ends-doubt-of-leap-forward

**Status:** open, tried. **Kind:** A.

**What is left:** If all clocks leap 60 to 70 minutes ahead, a rolling restart ends the doubt about them, and records are deleted that much too early. Correct the clocks before you restart. The case is expected to fail.

**Found by:** an independent check of the fix of [clocks-wrong-together](bug-clocks-wrong-together.md).

**How it showed.** With clocks 4,000 s ahead and a retention of an hour, 100 of 100 records that were under a minute old were deleted.

**The cause.** A start allows ten minutes for the age of the date on record, also while the clocks are in doubt.

**The attempt.** In `4cce615` they are not allowed while a broker is on record as having leapt. The case holds with that, and so does a unit test that fails without it.
It was taken out again, since [the fault tests did not pass with it](steady-tests.md#runs) on a machine that its host starved. Nothing points to it as their cause. It has had no independent check.
