# restarted-container-loses-its-vote

**Status:** open. **Kind:** E.

**Feature:** failover. **Title:** On Btrfs or ZFS, and at an upgrade, a voter's restart counts as a reboot.

**What is left:** A voter that restarts in a container on Btrfs or ZFS, or for the first time after 0.5.0, counts as rebooted although `/dev/shm` was kept. If another voter of three is silent, or all crash and one stays away, there is no controller until that one returns or an operator runs `shoal gone`. Nothing is lost.

**Met:** in rare faults.

**Test:** `restarted-container-loses-its-vote`, `upgraded-voter-loses-its-vote`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** Three brokers have their folders on Btrfs, and each start has mounts of its own, as in a container. One machine loses power. Later another broker's process is killed, and started again at once. No write is taken, and the status asks for `shoal gone`.
The same follows if all three are killed and two return, and on any file system if the killed process was of 0.5.0 and the new release starts in its place. `restarted-container-on-btrfs-loses-its-vote` uses real Btrfs, if `MKFS_BTRFS` names that program.
That breaks N16 and P91, whose exceptions name neither. 0.5.0 goes on in all three stories. By reading, before Linux 6.8 every restart on Btrfs or ZFS is so, even without a container.

**The cause.** The fix of [clone-of-the-last-release-deletes-production-objects](clone-of-the-last-release-deletes-production-objects.md) has `inherit` (`quorum/src/store/sync_watermark.rs`) end the line of runs whenever the folder's identity is unknown or has changed.
That line decides on a new timeline, and also on whether the voter counts. The manual tells only of the first.

**A fix to try.** Keep the two apart. A folder that honours the sync watermark has forgotten nothing, so let it vote, and let the doubt about its identity only begin a timeline.
