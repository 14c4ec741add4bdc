# clone-of-the-last-release-deletes-production-objects

**Status:** open, no time. **Kind:** A.

**Feature:** tiering. **Title:** A machine still takes some clones of a volume for the original.

**What is left:** A clone that is mounted in its original's place without a reboot still deletes the original's objects, if that last ran 0.5.0 or the volumes have Btrfs. Reboot before a rehearsal, or give the clone a copy of the store.

**Met:** in rare faults.

**Test:** `clone-of-the-last-release-deletes-production-objects`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** Production runs 0.5.0, and the new release is tried on clones of its volumes at the same paths. The clone deletes a topic, and production then reads 0 of 100 records. The same happens within the new release if the volumes have Btrfs.
It breaks T3, Q25 and N4. The changelog says that such a clone deletes nothing any more, while the guide to tiered storage still warns of it. The case `clone-on-btrfs-deletes-production-objects` shows the second way, if `MKFS_BTRFS` names that program.

**The cause.** `SyncWatermark::open` (`disk/src/sync_watermark.rs`) takes an unknown identity for a matching one. Release 0.5.0 left none. Btrfs gives its files an anonymous device, which has no `diskseq`, so both sides have 0 there, and a clone keeps the inode and the time of birth. By reading, ZFS is alike.

**A fix to try.** Let only a whole identity prove a restart, and find the device of such a file system by its mount. An upgrade then costs one claim of the store.
