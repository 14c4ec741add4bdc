# many-topics-put-off-the-first-cut

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** Many topics put off the first cut.

**What is left:** With over about 8,000 topics, a standby's first cut takes minutes.

**Met:** in one fault.

**Test:** `many-topics-put-off-the-first-cut`.

**Found by:** an independent check of 0.5.0.

**How it showed.** With 12,000 empty topics none came in 135 s, and there was no warning. It breaks Q33.

**The cause,** by reading. `elder_of` compares each copy with all others.

**A fix to try.** Find the elder once for each source and scope.
