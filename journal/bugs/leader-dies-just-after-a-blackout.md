# leader-dies-just-after-a-blackout

**Status:** open, no time. **Kind:** C.

**What is left:** If the new leader dies just after a blackout, two sound copies wait for it.

**Met:** in rare faults.

**Test:** `leader-dies-just-after-a-blackout`.

**Found by:** an independent check of 0.3.0.

- `leader-dies-just-after-a-blackout`: Every machine loses power and returns. The partition's new leader is killed as soon as it is named. On 0.3.0 it says: "five brokers of six are up, and t takes no write: Failing. Writes are refused on 1 of 1 partition."

**Cause:** After a blackout all return, and the elected leader dies within moments. Two live brokers with every record then wait for it. P23 is broken.

**A fix to try:** All have reported in that election. So let it trust every log that equals the winner's, in the same decision.

No fix has been tried.
