# early-promotion-has-no-noted-end

**Status:** open, no time. **Kind:** B.

**What is left:** A tiered partition that was promoted before cluster version 11, and has lost every disk, tells too high an end for its source's epochs, so a consumer that was ahead is not told.

**Met:** in rare faults.

**Test:** `early-promotion-has-no-noted-end`.

**Found by:** reasoning, while [its sibling](forced-tier-tells-a-wrong-end-of-the-sources-epoch.md) was fixed.

**How it showed.** An upgraded standby was forced at offset 10, and its version was then raised. After it had lost every disk, it said that the source's epoch had ended at 109. If the version was raised before the promotion, it said 10.

Such a promotion has noted no end. Nor does the simulator's, so the seeds still excuse this for such a partition.
