# anchors-window

**Status:** open, no time. **Kind:** E.

**What is left:** A voter that crashes within two commits of another's fault leaves no controller until the other returns, although a majority runs. `open_bugs::anchors_window` is expected to fail.

A voter that has restarted may have an old disk, so it counts only towards more than a majority, unless anchors were committed before it went down ([needless-stops](needless-stops.md)). A fault that comes before those two commits finds none. No fix was tried in this round.
