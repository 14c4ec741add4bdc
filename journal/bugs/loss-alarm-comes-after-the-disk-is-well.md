# loss-alarm-comes-after-the-disk-is-well

**Status:** open, no time. **Kind:** B.

**What is left:** If a single copy's reads fail for a little under 10 s, a loss alarm can come after the disk is well again. Nothing is lost.

**Met:** in one fault.

**Test:** `loss-alarm-comes-after-the-disk-is-well`.

**Found by:** an independent check of 0.3.0.

- `loss-alarm-comes-after-the-disk-is-well`: P113. The reads of an only copy fail for 8 s. No alarm may come after that. In the control they fail for 2 s. On 0.3.0 it says: "every record can be read, and an alarm has come since: Degraded. Every partition takes writes, but acknowledged records may be lost."

**Cause:** A false loss alarm, after a single copy's reads have failed for nearly 10 s. P113 is still listed as held.

**A fix to try:** Read once more when the alarm is due.

No fix has been tried.
