# deposed-leader-tells-too-small-a-share-lag

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** A deposed leader tells too small a lag.

**What is left:** While a partition moves, a former leader with late metadata can tell a share group's lag as too small.

**Met:** in one fault.

**Test:** `deposed-leader-tells-too-small-a-share-lag`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It told a lag of 0 for about 6 s, while 100 acknowledged records waited. It breaks P16, Q20.

**The cause,** by reading. `tell_extents` skips the read barrier.

**A fix to try.** Let `offsets_for` demand proof of a pass.
