# share-group-skips-new-records-of-a-tiered-topic

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** The group never got 100 of 150 new records. It breaks S3, Q20, P124.

**The cause.** `Check::resume` does nothing if the local log starts behind the progress, and probes only one batch. `Progress::lag` ignores the epoch.

**The fix.** Progress is cut back to where its epoch ends in the log's table of epochs, which outlasts compaction and covers the object store. The search through batches is gone. From cluster version 13 the lag is cut back in the same way.

**The tests.** On real processes, `share-group-skips-new-records-of-a-tiered-topic`, `share-group-skips-new-records-of-a-compacted-topic`, `share-lag-is-zero-after-a-forced-leader`. All three cases failed without the fix, and so did the script `new_records_at_the_offsets_of_lost_ones_are_not_skipped`, which now checks the lag too.

**The cost.** None. A new leader reads less than before.
