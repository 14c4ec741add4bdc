# full-cluster-stays-full

**Status:** open, no time. **Kind:** C.

**What is left:** On btrfs or ZFS, without free inodes, or after a burst, a cluster whose disks are all full may not be able to free room. Use ext4, and heed the alert for disks that fill. `full_disks_that_keep_no_reserve_can_be_freed` is expected to fail.

Deleting needs a little room, which a reserved file gives only where shortening a file frees its blocks at once ([full-disks](full-disks.md#limits)).

Where a disk takes no write at all, we see no safe fix. The voters cannot store the decision to delete, and a broker that removed files without one could destroy records of a topic that still exists after the next restart.
The lack of inodes and the burst could be mended, by spare files and by a larger reserve. Neither was tried.
