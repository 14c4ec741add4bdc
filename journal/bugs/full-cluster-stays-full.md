# full-cluster-stays-full

**Status:** partly fixed. **Kind:** C.

**Feature:** disks. **Title:** A full cluster on btrfs or ZFS may be unable to free room.

**What is left:** On btrfs or ZFS, or after a burst, a cluster whose disks are all full may not be able to free room. Use ext4, and heed the alert for disks that fill. `full_disks_that_keep_no_reserve_can_be_freed` is expected to fail.

**Met:** in overload.

**Test:** `full_disks_that_keep_no_reserve_can_be_freed`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Deleting needs a little room, which a reserved file gives only where shortening a file frees its blocks at once ([full-disks](../full-disks.md#limits)).

**Without free inodes** the simulator showed two ways to stay stuck. The write-ahead log waited for a new shared file, the deletion waited behind it, and the checkpoint that could have overtaken both waited for a new segment.
And a voter whose log was due to be rewritten could make no draft, and stored no more decisions.

**The fix** for those: a reserve now has three empty spare files. If a shared file, the file of receipts or a voter's draft cannot be made, a spare is renamed, which takes no inode and which no other program can race.
Segments get none, since the write-ahead log can go on without them, and a deletion frees theirs. Spares are made again as soon as that is possible.

**The tests.** `disks_without_inodes_can_be_freed_after_large_writes` and `…_after_many_decisions`, in the simulator. We saw both fail without the fix. We did not run it on a real file system.

**A first form** renamed a spare whenever an open found no room, and so could have replaced a file that was there. `faults::every_disk_call_can_find_no_room` showed that.

**The cost.** Up to six more inodes for each broker. A program that takes every freed inode leaves a voter three rewrites of its log.

**The rest.** Where a disk takes no write at all, we see no safe fix. The voters cannot store the decision to delete, and a broker that removed files without one could destroy records of a topic that still exists after the next restart.
The burst could be mended by a larger reserve, at over 100 MB for every broker. That was not tried, and a restart ends it.
