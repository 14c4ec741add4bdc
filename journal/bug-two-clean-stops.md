# two-clean-stops

**Status:** open, no time. **Kind:** E.

**What is left:** Two voters that stop cleanly at once, just after a third has fallen silent, leave no controller until the silent one returns. Restart one broker at a time. `open_bugs::two_clean_stops` is expected to fail.

A voter that has restarted may have an old disk, so it counts only towards more than a majority, unless anchors were committed before it went down ([needless-stops](needless-stops.md)). Two that stop together leave nobody to commit those. No fix was tried in this round.
