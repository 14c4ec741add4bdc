# regrown-partition-inherits-a-commit

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A partition that is added after the metadata has gone back can inherit a forgotten partition's commits. It must be added before the group's coordinator has loaded its offsets.

**Met:** in rare faults.

**Found by:** reading the fix of [new-topic-inherits-forgotten-offsets](new-topic-inherits-forgotten-offsets.md).

The controller refuses while a coordinator has no leader, but only until the alarm is acknowledged, and it cannot see whether a leader has finished loading. The same goes for a new topic wherever the numbers have not leapt: below cluster version 11, and without a take-over. Keeping the first epoch of its partition with each commit would close it.
