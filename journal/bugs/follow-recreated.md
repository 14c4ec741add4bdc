# follow-recreated

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`shoal consume --follow` retried a deleted topic's id for ever once the name existed again. It now fails when the id changes.
The case failed before the fix, and holds with it. The test is `commands::following_takes_in_new_partitions_and_ends_with_its_topic`.
