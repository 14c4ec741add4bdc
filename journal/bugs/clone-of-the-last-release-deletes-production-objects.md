# clone-of-the-last-release-deletes-production-objects

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** Production runs 0.5.0, and the new release is tried on clones of its volumes at the same paths. The clone deletes a topic, and production then reads 0 of 100 records. The same happens within the new release if the volumes have Btrfs.
It breaks T3, Q25 and N4. The changelog says that such a clone deletes nothing any more, while the guide to tiered storage still warns of it. The case `clone-on-btrfs-deletes-production-objects` shows the second way, if `MKFS_BTRFS` names that program.

**The cause.** `SyncWatermark::open` (`disk/src/sync_watermark.rs`) takes an unknown identity for a matching one. Release 0.5.0 left none. Btrfs gives its files an anonymous device, which has no `diskseq`, so both sides have 0 there, and a clone keeps the inode and the time of birth. By reading, ZFS is alike.

**The fix.** Only a whole identity proves that a folder is the same. Where the kernel numbers no device, the mount's unique id and the subvolume stand in for that number. Without those too, every restart is in doubt. [Such a voter still votes](restarted-container-loses-its-vote.md).

**What was turned down.** To find the device by the mount's source fails for ZFS, for several devices, and in a container without the device's file.

**The tests.** `a_sync_watermark_tells_its_folder_from_another_at_the_same_path`, and both cases. ZFS was not run.

**The cost.** A voter's first start after 0.5.0 is in doubt, so an upgrade of all brokers at once needs one claim of the store. On Btrfs or ZFS so does each restart of a container, and before Linux 6.8 each restart of the process.
