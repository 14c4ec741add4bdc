# user-of-one-group-stops-the-mirror

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0.

**How it showed.** A user with AlterConfigs on one group stopped the cuts, so that a right which the source had taken back stayed. It breaks P86, N81, Q33, Q37, N106.

**The cause.** `Planned::read` and `Copier::read` ask for no right.

**The fix.** Both readers of the tag demand Alter on the cluster, which it takes to begin a term. The controller demands it again of every stamped or warranted change.

**The tests.** On real processes, `user-of-one-group-stops-the-mirror`, `user-empties-a-stage-and-leaves-no-audit-line`. Both cases failed without the fix.

**The cost.** None, since a mirror has that right already.
