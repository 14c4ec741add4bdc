# clone-on-the-same-machines-deletes-production-objects

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** A clone of the volumes that is mounted at the same paths without a reboot can delete the original's objects. The clone deleted a topic, and production then read 0 of 100 records. It broke T3, Q25, N4.

**The cause.** The machine's memory of a folder went by its path, so the clone's voters passed for verified restarts, and kept the original's timeline.

**The fix.** That memory also has the folder's inode and time of birth, and the number that Linux gives a device when it is attached. A voter in another folder is no verified restart, so a new timeline begins. The mount's id was turned down, since each restart of a container has a new one.

**The tests.** `a_sync_watermark_tells_its_folder_from_another_at_the_same_path`, and the case.

**The cost.** A volume that is detached and attached again counts as after a reboot. Linux before 5.15 numbers no devices, and a clone that is written over its original on the same device is still taken for it.

**Mended later.** [Clones of 0.5.0, and on Btrfs](clone-of-the-last-release-deletes-production-objects.md), still passed.
