# large-poll-is-never-acknowledged

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** Java with `max.poll.records=20000` processed 18,000 records up to five times. Both cases hold on Kafka. It breaks Q16, P59.

**The cause.** The decoder's budget allows 4,096 fields and one for every 3 bytes, and a verdict is a field of 1 byte.

**The fix.** Each API has its density. ShareFetch, ShareAcknowledge, DescribeConfigs and AlterPartitionReassignments may have a field in every byte. A response has at most about 50,000 records, so that any verdicts on them fit.
All queues of a poll now open before any is served, so a fetch walks its partitions once and not once for each.

**The tests.** On real processes, `large-poll-is-never-acknowledged`, `share-member-of-many-partitions-gets-nothing`. Both cases failed without the fix.

**The cost.** Those four requests can take 128 times their size in memory, within the same 64 MB.
