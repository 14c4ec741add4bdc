# old-standby-keeps-an-outdated-commit

**Status:** open, no time. **Kind:** A.

**What is left:** Before cluster version 11, if a running group goes back while its output lags, a forced promotion leaves it at its old commit, and it skips work.

**Met:** in rare faults.

**Test:** `old-standby-keeps-an-outdated-commit`.

**Found by:** an independent check of the fixes.

**How it showed.** The standby had been upgraded from 0.3.0, but not raised. A running group went from 500 back to 0, and committed 100 while its output lagged. The forced promotion ended with 0, and left it at 500. Release 0.3.0 does the same.

**The cause.** Where a standby keeps one commit, `Trailing::write` writes nothing for a running group of which it knows no safe one, even if the group has gone back.

**Not tried,** for lack of time. The mirror could write the log's start then.
