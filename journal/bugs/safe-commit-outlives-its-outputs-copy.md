# safe-commit-outlives-its-outputs-copy

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** The output's copy was whole, and the commit 100 was safe. The operator deleted that copy, the new one lagged, and the source was lost. After the forced promotion there were no invoices, and the group did none of its 100 orders again. Release 0.3.0 does the same.

**The cause.** A copy that is made again holds back only the commits that still wait for a horizon, not those that are safe already.

**The fix.** With [terms and cuts](../mirror-terms.md), deleting a copy voids the cut that named it. A forced promotion then refuses, and with `--accept-loss` takes the groups to the start. See the case `safe-commit-outlives-its-outputs-copy`.
