# step-back-sends-a-group-to-the-start

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** The safe commit was 500, the newest 600, and the output lagged. The group committed 599 while the mirror restarted. A forced promotion took it to 0, not to 500. It skipped nothing.

**The cause.** A regression of [stale-safe-commit](stale-safe-commit.md). A mirror that knew no safe commit compared the source's with the standby's newest, not with its safe one.

**What failed.** Comparing with the standby's safe commit made the case hold. But a group that had gone far back unseen, and then stood between its safe and its newest commit, could skip work. Repeated work is the lesser harm, so that was not kept.

**The fix.** With [terms and cuts](../mirror-terms.md) there is one commit, that of the last cut. See the case `step-back-sends-a-group-to-the-start`.
