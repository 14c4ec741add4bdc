# mirror-drains-its-stage-over-a-hole

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** The mirror copies over a hole.

**What is left:** After a forced leader at a standby, the mirror can leave a hole in a transactional copy, and even a planned promotion succeeds.

**Met:** in rare faults.

**Test:** `mirror-drains-its-stage-over-a-hole`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The copy had 0 of 11 records, and the source was closed. It breaks M2, Q36.

**The cause,** by reading. `Intake::tails` takes an untrimmed stage to begin at 0.

**A fix to try.** Record where each stage begins, and never drain past the copy's end.
