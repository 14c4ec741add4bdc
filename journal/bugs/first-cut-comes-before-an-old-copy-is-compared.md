# first-cut-comes-before-an-old-copy-is-compared

**Status:** fixed. **Kind:** B.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** A standby of 0.3.0 had missed a tombstone. The site was lost just after its first cut, and a forced promotion ended with 0 and the deleted key.

**The cause.** The new mirror compared compacted copies with their source only after a cut.

**The fix.** Such a copy has a flaw from its first term until that comparison.

**The test.** The case.
