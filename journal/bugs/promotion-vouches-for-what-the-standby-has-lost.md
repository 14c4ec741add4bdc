# promotion-vouches-for-what-the-standby-has-lost

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A forced promotion vouches for what the standby has lost.

**What is left:** After a forced leader at a standby, a forced promotion still says that all is here.

**Met:** in rare faults.

**Test:** `promotion-vouches-for-what-the-standby-has-lost`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Ten transactions were in one topic and not in the other. It breaks M6, Q34.

**The cause,** by reading. `cuts::judge` sees only cuts and flaws, and an override voids no cut.

**A fix to try.** Let an override, a skip or a recovery void the cut.
