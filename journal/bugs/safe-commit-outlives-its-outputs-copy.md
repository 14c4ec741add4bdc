# safe-commit-outlives-its-outputs-copy

**Status:** open, no time. **Kind:** A.

**What is left:** If an output's copy is deleted, and the source is lost before it has been copied again, a forced promotion skips that work and ends with 0.

**Met:** in rare faults.

**Test:** `safe-commit-outlives-its-outputs-copy`.

**Found by:** an independent check of the fixes.

**How it showed.** The output's copy was whole, and the commit 100 was safe. The operator deleted that copy, the new one lagged, and the source was lost. After the forced promotion there were no invoices, and the group did none of its 100 orders again. Release 0.3.0 does the same.

**The cause.** A copy that is made again holds back only the commits that still wait for a horizon, not those that are safe already.

**Not tried,** for lack of time. A doubt on a new copy, until it reaches the source's end, would make the promotion say so. A whole fix lowers the safe commits.
