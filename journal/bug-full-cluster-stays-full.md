# full-cluster-stays-full

**Status:** open, no time. **Kind:** C.

**What is left:** On btrfs or ZFS, without free inodes, or after a burst, a cluster whose disks are all full may not be able to free room. Use ext4, and heed the alert for disks that fill. No test is marked for this.

Deleting needs a little room, which a reserved file gives only where removing a file frees its blocks at once ([full-disks](full-disks.md#limits)). No fix was tried in this round.
