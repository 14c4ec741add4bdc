# early-promotion-has-no-noted-end

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A tiered partition that was promoted before cluster version 11, and has lost every disk, tells too high an end for its source's epochs, so a consumer that was ahead is not told.

**Met:** in rare faults.

**Found by:** reasoning, while [its sibling](forced-tier-tells-a-wrong-end-of-the-sources-epoch.md) was fixed.

Such a promotion has noted no end. Nor does the simulator's, so the seeds still excuse this for such a partition.
