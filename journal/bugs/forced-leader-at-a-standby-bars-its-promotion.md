# forced-leader-at-a-standby-bars-its-promotion

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** A forced leader at a standby bars its promotion.

**What is left:** After a forced leader at a standby, a forced promotion can fail again and again, even with `--accept-loss`.

**Met:** in rare faults.

**Test:** `forced-leader-at-a-standby-bars-its-promotion`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Each try waited 46 s, and no topic was promoted. It breaks Q34, Q35.

**The cause,** by reading. `promote::forced::drain` reads the stage below its start.

**A fix to try.** Make that an objection, which `--accept-loss` passes.
