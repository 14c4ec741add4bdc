# cancel-keeps-a-copy

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A move was changed and then cancelled, and the partition was left with four replicas. An arrival that is in sync and no longer wanted is
marked as leaving, since it may hold a write, and so passed for an original.

Whenever a change of a move hides where it began, that is now kept in the partition's lineage, and a cancellation returns to it
(`controller/src/reassignment.rs`). An ordinary move takes no further record. The lineage has a new field.

`admin::a_move_that_was_changed_is_cancelled_to_where_it_began` shows it, and failed without the fix.
