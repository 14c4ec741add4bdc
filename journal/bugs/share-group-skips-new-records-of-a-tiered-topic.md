# share-group-skips-new-records-of-a-tiered-topic

**Status:** open, no time. **Kind:** A.

**Feature:** consuming. **Title:** After a forced leader, a stopped share group skips new records.

**What is left:** After `force-leader`, a stopped share group can skip new records of a tiered or compacted topic, and its lag reads 0. Seek it to where the log was cut.

**Met:** in rare faults.

**Test:** `share-group-skips-new-records-of-a-tiered-topic`, `share-group-skips-new-records-of-a-compacted-topic`, `share-lag-is-zero-after-a-forced-leader`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The group never got 100 of 150 new records. It breaks S3, Q20, P124.

**The cause,** by reading. `Check::resume` does nothing if the local log starts behind the progress, and probes only one batch. `Progress::lag` ignores the epoch.

**A fix to try.** Cut the progress back by the epoch's end, as OffsetForLeaderEpoch does.
