# old-standby-keeps-an-outdated-commit

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** The standby had been upgraded from 0.3.0, but not raised. A running group went from 500 back to 0, and committed 100 while its output lagged. The forced promotion ended with 0, and left it at 500. Release 0.3.0 does the same.

**The cause.** Where a standby keeps one commit, `Trailing::write` writes nothing for a running group of which it knows no safe one, even if the group has gone back.

**The fix.** The new commands refuse a standby below cluster version 12. With [terms and cuts](../mirror-terms.md), one that has been raised has no cut, so a forced promotion refuses until it gets one. See the case `old-standby-keeps-an-outdated-commit`. [A seek after the last cut](unseen-rewind-passes-for-progress.md) is a limit.
