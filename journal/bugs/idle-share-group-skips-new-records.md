# idle-share-group-skips-new-records

**Status:** fixed. **Kind:** B.

**Found by:** [an independent check of share groups](../check-of-share-groups.md).

After a log had lost its end, a group that had had no record since it began skipped the new ones up to its old offset: 100 of 150.
A new leader tells such records by their epochs, and a start had no epoch to compare them with. An opening and a reset now note the partition's.

The case `idle-share-group-skips-new-records` shows it, and failed without the fix.
