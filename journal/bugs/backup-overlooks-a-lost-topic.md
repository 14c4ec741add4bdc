# backup-overlooks-a-lost-topic

**Status:** fixed. **Kind:** A.

**Found by:** looking for the mistake of [backup-overlooks-a-lost-partition](backup-overlooks-a-lost-partition.md) elsewhere.

**How it showed.** A cluster was recovered from copies of its folders that were older than a topic. The next `backup --keep 1` succeeded, and deleted the last copy of that topic's 100 records.

**The cause.** Any topic that was gone passed for deleted.

**The fix.** The cluster remembers the names of the last 1,000 topics that it has deleted, and a backup asks it. If a topic with records is gone, or has another id, and was neither deleted nor restored, the backup fails. `--full` goes on without it.

**The tests.** The case.

**The cost.** One more request. See also [lost-topic-passes-for-a-deleted-one](lost-topic-passes-for-a-deleted-one.md).
