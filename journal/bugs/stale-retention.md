# stale-retention

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A frozen leader thawed after retention was lengthened, and deleted by the old value. Its successor adopted that log start offset.

It was mended by [the echo](../settings-in-force.md#settings), which a deposed leader gets only together with the new settings. Without a controller nothing expires.

The script is `a_deposed_leader_deletes_nothing_by_a_retention_that_was_lengthened_while_it_was_frozen`. The case fails at a6a1108 and holds at a1e97be, so no further change was needed.
