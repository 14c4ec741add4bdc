# young-gap

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A connection had one timer for all its gaps, which a filled gap did not reset. So a new gap could get OUT_OF_ORDER_SEQUENCE_NUMBER at its
first try. Each partition and producer now has its own, which ends with any write that succeeds (`api/src/data/gaps.rs`). A connection times
at most 256 gaps, and further ones stay retriable meanwhile.

`produce::gaps_that_are_filled_do_not_add_up_to_one_that_has_lasted` shows it, and failed without the fix.
