# rehearsed-topic-passes-for-whole

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** A forced promotion vouches for a first copy that is unfinished.

**What is left:** If the source is lost amid the first copy of an old topic, as after a drill or a new right, a forced promotion says that all is here.

**Met:** in one fault.

**Test:** `rehearsed-topic-passes-for-whole`, `newly-granted-topic-passes-for-whole`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It ended with 0, and the topic had 1,990 of 30,010 records. It breaks M6, Q34.

**The cause,** by reading. `Mirrored::elder_of` and `cuts::judge` take a copy without a cut for younger than a sibling's cut.

**A fix to try.** Demand proof of youth.
