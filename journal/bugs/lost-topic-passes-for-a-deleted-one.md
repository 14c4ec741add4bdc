# lost-topic-passes-for-a-deleted-one

**Status:** fixed. **Kind:** A.

**Found by:** reading the fix of [backup-overlooks-a-lost-topic](backup-overlooks-a-lost-topic.md).

**How it showed.** A topic was deleted, the folders were copied, and the topic was made again and backed up. After a recovery from those folders, `backup --keep 1` deleted the only copy of its 100 records.

**The cause.** A backup asked for deleted names and not ids, and took any topic for deleted once the cluster had forgotten some.

**The fix.** It asks for the ids, of which the cluster keeps 1,000, and notes the cluster's lineage. A topic that may have been forgotten counts as deleted only if that is still the last backup's. It checks again at its end.

**The tests.** The case, and `a_forgotten_topic_counts_as_deleted_only_within_its_lineage`.

**The cost.** In a cluster that has deleted over 1,000 topics, a deletion and a recovery between two backups may need `--full`.
