# loss-alarm-comes-after-the-disk-is-well

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `loss-alarm-comes-after-the-disk-is-well`, an only copy's reads failed for 8 s, and a loss alarm came after that.

**The cause.** The alarm was due after 10 s, and rested on any read that had failed after the first 5 s.

**The fix.** The leader reads once more when the alarm is due, and raises it only if a read fails from then on.

**The tests.** The case.

**The cost.** One more read.
