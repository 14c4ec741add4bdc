# deleted-named-topic-stops-the-backup-after-next

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** After a topic that `--topics` names in full was deleted, the same command ended with 0, 1 and 1: "the cluster has no topic".

**The cause.** `Store::make` excused a missing name only if the last backup had that topic.

**The fix.** Each manifest carries on, for every name or prefix that no topic has any more, one topic that had it. A name that never had one is still refused. Earlier releases ignore the field.

**The test.** The case.

**The cost.** None.
