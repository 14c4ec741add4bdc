# kafka-go-stops-at-emptied-batches

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** A Reader of kafka-go never got the records behind 50,000 batches that compaction had emptied, and gave its program no error.

**The cause.** A fetch [goes on from where the last one ended](kafkajs-stops-at-emptied-batches.md), but did so only on the same connection. kafka-go takes an early answer without records for an error, and connects anew.

**The fix.** A bookmark belongs to its partition, offset, isolation and leader epoch. It says only that a stretch of the log has no records, which is true for every consumer.

**The tests.** The case, and `a_client_that_connects_anew_each_time_gets_past_emptied_batches_too`.

**The cost.** Bookmarks outlast their connections. There are still 32,768 at most.
