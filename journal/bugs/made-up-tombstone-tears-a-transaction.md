# made-up-tombstone-tears-a-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** While the mirror was away, a transaction deleted a key and wrote to another topic, and its tombstone was purged. The site was lost while the mirror caught up. The key was gone, and the other record was aborted.

**The cause.** A made-up tombstone is a plain record, so it enters the copy without a cut, and no promotion can abort it.

**The fix.** It is a refusal. The partition has a flaw from before that tombstone until a cut is done, so a forced promotion needs `--accept-loss` meanwhile. Holding the tombstone in the stage would avoid that, but one inside a thinned batch cannot be taken out again.

**The test.** The case.
