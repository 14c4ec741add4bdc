# share-group-with-an-old-name-stops-a-restore

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** A share group with the name of a backed-up consumer group stops a restore.

**What is left:** If a group of the backup has since become a share group, the restore of its topic fails at the commits, and every backup fails until it is ended. Delete the share group first, which loses its progress.

**Met:** in rare faults.

**Test:** `share-group-with-an-old-name-stops-a-restore`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** It takes no fault. A consumer group is deleted after a backup, so that a share group can take its name, as `shoal group seek --share` advises. Its former topic is then deleted and restored.
The preview says "Nothing will differ". After the records are copied, each run fails with "the broker answered GroupIdNotFound", and the topic takes no writes. No flag leaves a group out.

**The cause.** `restore_commits` (`mirror/src/backup/restoring.rs`) writes the commits of every group of the backup, and `commit_under` fails as a whole if one is refused.

**A fix to try.** Name such a group in the preview, and leave its commits out.
