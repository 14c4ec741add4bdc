# seek-after-the-last-cut-is-lost

**Status:** limit. **Kind:** A.

**What is left:** After a forced promotion, groups stand as they did at the time that it prints, so a later seek or deletion of a group must be repeated.

**Met:** in rare faults.

**Two histories:** A group is at 500 at the last cut, and the source is lost soon after. In one history the group stayed there. In the other it was set back to 0, and began its work again. The standby has heard nothing since the cut in either.

**Test:** `seek-after-the-last-cut-is-lost`.

**Found by:** an independent check of 0.4.0, as the rest of [unseen-rewind-passes-for-progress](unseen-rewind-passes-for-progress.md).

Release 0.4.0 copied a seek at once, and so kept it if the mirror had read it while the output lagged. That took a second commit for each group, whose guesses [lost work](../mirror-terms.md). Like any other change at the source, a seek now counts from the next cut.
