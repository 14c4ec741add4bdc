# backup-overlooks-a-lost-partition

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A topic gained a partition, and the cluster was then recovered from older copies of its folders. The next `backup --keep 1` succeeded, and deleted the last copy of that partition's 100 records.

**The cause.** The logs that a backup takes over were cut to the topic's number of partitions.

**The fix.** Only a loss makes a topic shrink. So a backup fails if a partition that had records is gone, whether before it began or while it runs. `--full` goes on without it.

**The tests.** The case.

**The cost.** None.
