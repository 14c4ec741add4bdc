# lost-topic-passes-for-a-deleted-one

**Status:** open, no time. **Kind:** A.

**What is left:** After a recovery from old folders, a backup takes a lost topic for deleted if its name was used before or 1,000 topics have been deleted, and `--keep` then prunes its last copy.

**Met:** in rare faults.

**Test:** `lost-topic-passes-for-a-deleted-one`.

**Found by:** reading the fix of [backup-overlooks-a-lost-topic](backup-overlooks-a-lost-topic.md).

**Cause:** The cluster remembers deleted names and not ids, and only the last 1,000.

**A fix to try:** Note the cluster's lineage in each backup, and take no topic for deleted once that has changed.

**How it showed.** A topic was deleted, the folders were copied, and the topic was made again and backed up. After a recovery from those folders, `backup --keep 1` deleted the only copy of its 100 records.
