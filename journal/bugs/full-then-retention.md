# full-then-retention

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

On full disks a shorter retention freed nothing, since the segment ended above a high watermark that could not rise.

[The journal of room](../room.md) has the fix, its cost and its limits. That was done before this entry, which only confirms it: the case holds. The fault test is `room::a_shorter_retention_frees_disks_that_producers_have_filled_with_one_segment`, which we did not run without the fix.
