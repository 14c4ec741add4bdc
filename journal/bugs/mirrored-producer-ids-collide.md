# mirrored-producer-ids-collide

**Status:** open, not reproduced. **Kind:** E.

**What is left:** In about one move of 100,000, both clusters have given out the same producer id.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** Two clusters give out one id, in about one move of 100,000. "Not guarded against."

**A fix to try:** Leap the ordinals at a promotion.
