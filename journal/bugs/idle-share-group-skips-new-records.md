# idle-share-group-skips-new-records

**Status:** open, no time. **Kind:** B.

**What is left:** If a log loses its end, a share group that has had no record there since it began skips the new records up to its old offset. Reset it with `shoal group seek`.

**Met:** in rare faults.

**Test:** `idle-share-group-skips-new-records`.

**Found by:** [an independent check of share groups](../check-of-share-groups.md).

A new leader tells new records at old offsets by their epochs, but `Progress::at` has no epoch to compare them with. By reading, the same holds after an operator's reset.
An opening and a reset should note the partition's epoch.
