# lost-topic-passes-for-a-deleted-one

**Status:** open, not reproduced. **Kind:** A.

**What is left:** After a recovery from old folders, a backup takes a lost topic for deleted if its name was used before or 1,000 topics have been deleted, and `--keep` then prunes its last copy.

**Met:** in rare faults.

**Found by:** reading the fix of [backup-overlooks-a-lost-topic](backup-overlooks-a-lost-topic.md). No test shows this yet.

**Cause:** The cluster remembers deleted names and not ids, and only the last 1,000.

**A fix to try:** Note the cluster's lineage in each backup, and take no topic for deleted once that has changed.
