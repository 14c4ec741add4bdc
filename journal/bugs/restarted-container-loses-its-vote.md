# restarted-container-loses-its-vote

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** Three brokers have their folders on Btrfs, and each start has mounts of its own, as in a container. One machine loses power. Later another broker's process is killed, and started again at once. No write is taken, and the status asks for `shoal gone`.
The same follows if all three are killed and two return, and on any file system if the killed process was of 0.5.0 and the new release starts in its place. `restarted-container-on-btrfs-loses-its-vote` uses real Btrfs, if `MKFS_BTRFS` names that program.
That breaks N16 and P91, whose exceptions name neither. 0.5.0 goes on in all three stories. By reading, before Linux 6.8 every restart on Btrfs or ZFS is so, even without a container.

**The cause.** The fix of [clone-of-the-last-release-deletes-production-objects](clone-of-the-last-release-deletes-production-objects.md) has `inherit` (`quorum/src/store/sync_watermark.rs`) end the line of runs whenever the folder's identity is unknown or has changed.
That line decides on a new timeline, and also on whether the voter counts. The manual tells only of the first.

**The fix.** The two are kept apart. A folder that honours the sync watermark has forgotten nothing, whoever's it is, so it votes. If it may be a clone, the sync watermark says so until one of its runs is trusted, so that a second restart does not launder it.
A controller with such a folder begins a timeline, unless enough voters are trusted for their own registrations. [So does one without a sync watermark](clone-with-one-rebooted-voter-deletes-production-objects.md), which we first overlooked. Nothing new is sent between voters.

That field does not wait for cluster version 13, since the doubt arises in the very upgrade. It lies only in the machine's memory, and 0.5.0 passes over it.

**The tests.** `folders_that_may_be_clones_elect_and_are_doubted_until_a_run_is_trusted`, and the cases `restarted-container-loses-its-vote` and `upgraded-voter-loses-its-vote`. The one on real Btrfs was not run again.

**The cost.** None. No release had this bug.
