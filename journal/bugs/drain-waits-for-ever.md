# drain-waits-for-ever

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`shoal drain` of a dead broker that had a partition's only copy neither ended nor said why. A partition without a leader cannot be moved.

Once only such copies have been left for 5 s, the command ends with an error that names the partitions and the ways out. The drain itself stays on record, and goes on when they have leaders.
`commands::draining_a_dead_broker_that_has_the_only_copy_ends_and_says_why` runs it on real processes. We saw the case fail without the fix, and it now holds.
