# move-ends-below-minimum

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A move ended once two of its remaining replicas were in sync, whatever `min.insync.replicas` said, and so could stop writes. Seed 22004795 of `a1e97be` showed a second form: a demoted arrival ended
the move, and was dropped from the in-sync set in the same decision.

A move now waits while the replicas that leave keep the partition at its minimum, and an arrival that is demoted, full or dead ends no move.
`moves::a_move_does_not_end_while_the_topics_minimum_needs_the_replica_that_leaves` shows the first. It fails with the fix taken out. For the second there is the simulator's check of moves, but no script.

The cost is that such a move, or a drain, lasts until the missing replica is back or has been rebuilt.
