# restore-in-place-keeps-a-commit-past-the-end

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the first fixes after 0.3.0.

**How it showed.** A consumer of librdkafka had read to 150, and the backup ended at 100. Its commit became 150, and it missed 50 new records.

**The cause.** A commit names its topic, and may come at any time after the restore. The coordinator did not know where logs end.

**The fix.** A restore and a forced promotion note their ends in the metadata, from cluster version 11 on. A group's first commit beyond such an end waits until the leader has told where the log ends now. If it lies further, it counts as the noted end (`api/src/groups/past_ends.rs`).
Leader epochs could not decide this: many clients send none, or always the same.

**The tests.** The case.

**The cost.** One round trip between brokers for each group and partition, and two new messages. While the partition has no leader, that commit is told to retry.

[An old place that the log has passed](old-place-passes-once-the-log-has-regrown.md) is another matter.
