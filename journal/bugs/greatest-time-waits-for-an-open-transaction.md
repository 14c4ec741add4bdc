# greatest-time-waits-for-an-open-transaction

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

ListOffsets for the greatest timestamp, with `read_committed`, failed after 10 s while an open transaction held the newest record. It waited for the last stable offset to reach the log's end, as if for replication.

It now waits only for the high watermark, and then searches below the last stable offset. The tests are the cases `greatest-time-waits-for-an-open-transaction` and `greatest-timestamp-waits-for-a-transaction`.
