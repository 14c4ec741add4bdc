# unseen-rewind-passes-for-progress

**Status:** limit. **Kind:** A.

**Feature:** mirroring.

**What is left:** After a forced promotion, groups stand as they did at the time that it prints, so a later seek or deletion of a group must be repeated.

**Met:** in rare faults.

**Two histories:** A group is at 500 at the last cut, and the source is lost soon after. In one history the group stayed there. In the other it was set back to 0, and did its work again, whose output was not copied. The standby's last cut is the same in both.

**Test:** `seek-after-the-last-cut-is-lost`, `unseen-rewind-passes-for-progress`.

**Found by:** reasoning, while [stale-safe-commit](stale-safe-commit.md) was fixed.

Before [the last cut](../mirror-terms.md), a commit is there only with all that was written before it, whichever way it went. The case `safe-commit-of-a-group-that-went-back` demands that.

**What has changed since 0.4.0.** That release named no time. It also leaves the group at 500 in the case `unseen-rewind-passes-for-progress`. But it copied a seek at once if the mirror had read it, even while the output lagged.
That took a second commit for each group, whose guesses lost work elsewhere. Like any other change at the source, a seek now counts from the next cut.
