# greatest-time-gone

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Once the record with the greatest timestamp had been deleted, ListOffsets answered -1, because a segment's greatest time still counted it.

If that search finds nothing, it now takes the next segment's greatest time as a floor, and reads the segments that reach it for the greatest that is left. Test:
`offsets::the_greatest_time_is_that_of_a_record_that_is_left`. The case fails without the fix, and holds with it. Cost: such a request reads two segments or more, and
gets a retriable error if that takes over 10 s.
