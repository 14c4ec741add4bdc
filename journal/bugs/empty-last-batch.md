# empty-last-batch

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the clients.

**How it showed.** A compacted partition got three values and a tombstone, and was quiet until the tombstone had gone. Then writes resumed. KafkaJS made 23,828 fetches in 15 s and never got the new records. kafka-go got one old record 32,767 times.

**The cause.** Compaction keeps a log's last batch even when it is empty, since that brings readers to the end. A fetch at that offset got this batch alone, and at once, even if records followed in the next segment.
KafkaJS does not move on without a record. kafka-go goes back to offset 1.

**The fix.** A batch without records no longer counts towards a fetch's minimum, and is left out if a later one follows (`api/src/data/fetch/cursor.rs`). So the fetch reads on, or waits for as long as it may.
It passes over no more bytes than the client has asked for, so KafkaJS could still stop at a run of some 17,000 such batches.

**The tests.** `fetch::an_emptied_batch_is_passed_over_when_records_follow` and `fetch::an_emptied_batch_at_the_end_does_not_cut_a_long_poll_short` were seen to fail without the fix. The case has this bug's name.

**The cost.** A consumer that fetches just that last batch reaches the end later, by its own `fetch.max.wait.ms`.

**kafka-go** still went back whenever the partition ended in that batch, since it takes an answer without a record to have ended at offset 0. It now gets an empty answer instead (`api/src/data/fetch/emptied_batches.rs`), and waits before the gap until a record follows.
It is known by the shape of its fetch, which is that of version 0.4.51: version 10, no session, one partition, and the same limit for that as for the whole. A later kafka-go that fetches otherwise and keeps the flaw would meet it again.
The case `empty-last-batch-rewinds-kafka-go` got a record twice on `4cce615`, and `fetch::kafka_go_never_gets_only_an_emptied_batch_…` was seen to fail without the fix. The cost is that a client with such fetches lags by the gap, as KafkaJS does. kafka-go too would stop at a run of 17,000 such batches.

**Attempts that failed.** Kafka never compacts a log's last record. To do likewise takes one line, which holds the purge below the high watermark. But the last tombstone of a quiet partition then stays for good, and five tests of the store that demand that it goes failed.
At first a fetch passed over any number of such batches. Three scripts of `deletion.rs`, which read one batch at a time, then got records that they had not asked for.
Not to send the batch at all would keep every other client from reaching the end.
