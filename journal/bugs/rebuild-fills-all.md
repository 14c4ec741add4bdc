# rebuild-fills-all

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

With four disks 80% full, the rebuild of one absent broker filled the other three, and every topic refused writes. No move looked at free room.

[The journal of room](../room.md) has the fix, its cost and its limits. That was done before this entry, which only confirms it: the case holds. The fault test is `room::a_rebuild_that_does_not_fit_is_foretold_and_stops_no_write`, which we did not run without the fix.
