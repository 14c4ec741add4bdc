# early-promotion-has-no-noted-end

**Status:** fixed. **Kind:** B.

**Found by:** reasoning, while [its sibling](forced-tier-tells-a-wrong-end-of-the-sources-epoch.md) was fixed.

**How it showed.** An upgraded standby was forced at offset 10, and its version was then raised. After it had lost every disk, it said that the source's epoch had ended at 109.

**The cause.** A promotion before cluster version 11 notes no end, and a blank leader has no history.

**The fix.** Each batch in the store has its epoch. A leader that has neither a note nor a history bisects them.

**The tests.** The case. The seeds no longer excuse such an answer.

**The cost.** In such a partition that question takes a few dozen reads at most. While the store is away, or lacks an object that is needed, it gets an error that clients retry.
