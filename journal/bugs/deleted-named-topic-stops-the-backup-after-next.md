# deleted-named-topic-stops-the-backup-after-next

**Status:** open, no time. **Kind:** E.

**Feature:** mirroring. **Title:** Only one backup bears the deletion of a topic that it names.

**What is left:** After a topic that `--topics` names in full is deleted, one backup succeeds, and all later ones fail. Take the name out after that one, or choose topics by a prefix.

**Met:** in one fault.

**Test:** `deleted-named-topic-stops-the-backup-after-next`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** The same command runs three times after the deletion, and ends with 0, 1 and 1: "the cluster has no topic". So a scheduled backup stops a run later than in 0.5.0.
The case `deleted-named-topic-stops-every-backup` holds, since it asks only that one of its four commands succeeds.

**The cause.** `Store::make` (`mirror/src/backup/mod.rs`) excuses a missing name only if the last backup has that topic.

**A fix to try.** Carry the names of deleted topics on from one manifest to the next.
