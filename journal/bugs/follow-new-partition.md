# follow-new-partition

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`shoal consume --follow` listed the partitions once, and never showed one that was added. It now looks the topic up every 2 s, and reads new
partitions from their start. The case failed before the fix, and holds with it. The test is `commands::following_takes_in_new_partitions_and_ends_with_its_topic`.
