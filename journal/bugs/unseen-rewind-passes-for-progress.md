# unseen-rewind-passes-for-progress

**Status:** fixed. **Kind:** A.

**Found by:** reasoning, while [stale-safe-commit](stale-safe-commit.md) was fixed.

**The cause.** Offsets are all that a mirror sees of a group, so such a group counts as having gone on. The standby has the output of its first pass over those records, and may lack that of the second.

**The fix.** With [terms and cuts](../mirror-terms.md), a commit is there only with all that was written before it, whichever way it went. See the case `unseen-rewind-passes-for-progress`. [A seek after the last cut](seek-after-the-last-cut-is-lost.md) is a limit.
