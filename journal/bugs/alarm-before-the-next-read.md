# alarm-before-the-next-read

**Status:** open, no time. **Kind:** B.

**What is left:** If the reads of a partition's only copy fail for a little under 10 s, a loss alarm can say that it cannot be read, just after the disk is well again. Nothing is lost, and an event then says that the damage is gone. Acknowledge the alarm.

**Met:** in one fault.

**Test:** `loss-alarm-comes-after-the-disk-is-well`.

**Found by:** seed 210060288 at `11325419`.

Reads failed for 8.6 s, with a break of 0.6 s. Damage is read again after a pause that doubles, up to 8 s. The alarm comes 10 s after the first failure, if some read has failed after the first 5 s.
Here it came 1.7 s after the disk was well, and 0.2 s before the next read. That one spell alone can do this follows from the code, and was not tried.

The fix is to read once more when the alarm is due, and to raise it only if that read fails or hangs. It was found after the release's code was frozen, so it has no script that is expected to fail.
