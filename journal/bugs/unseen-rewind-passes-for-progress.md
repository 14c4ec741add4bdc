# unseen-rewind-passes-for-progress

**Status:** limit. **Kind:** A.

**Feature:** mirroring.

**What is left:** After a forced promotion, groups stand no further than at the time that it prints, so a later deletion of a group must be repeated, and so must a seek that the mirror had not read.

**Met:** in rare faults.

**Two histories:** A group is at 500 at the last cut, and the source is lost soon after. In one history the group stayed there. In the other it was set back to 0, and did its work again between two looks of the mirror, whose output was not copied. The mirror has read the same in both.

**Test:** `unseen-rewind-passes-for-progress`.

**Found by:** reasoning, while [stale-safe-commit](stale-safe-commit.md) was fixed.

Before [the last cut](../mirror-terms.md), a commit is there only with all that was written before it, whichever way it went. The case `safe-commit-of-a-group-that-went-back` demands that.

A seek that the mirror has read [is kept](read-seek-is-lost-in-a-promotion.md).
