# full-reads

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Once producers had filled every disk, the latest offset could not be had, and the last acknowledged records could be hidden. Full followers never let the high watermark rise again.

[The journal of room](../room.md) has the fix, its cost and its limits. That was done before this entry, which only confirms it: the case holds. The fault test is `room::all_that_was_acknowledged_is_read_from_disks_that_producers_have_filled`, which we did not run without the fix.
