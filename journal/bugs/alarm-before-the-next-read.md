# alarm-before-the-next-read

**Status:** fixed. **Kind:** B.

**Found by:** seed 210060288 at `11325419`.

**How it showed.** Reads failed for 8.6 s. The alarm came 1.7 s after the disk was well, and 0.2 s before the next read.

**The cause.** Damage is read again after a pause that doubles, up to 8 s, and the alarm did not wait for that.

**The fix.** See [loss-alarm-comes-after-the-disk-is-well](loss-alarm-comes-after-the-disk-is-well.md), which is the same bug on real processes.

**The tests.** `loss-alarm-comes-after-the-disk-is-well`.

**The cost.** One more read.
