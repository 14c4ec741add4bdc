# kafkajs-loses-records-in-a-rolling-restart

**Status:** partly fixed. **Kind:** A.

**What is left:** In a rolling restart, an idempotent producer of KafkaJS can confirm a `send()` to several partitions of which a part was refused. So can any other, if its brokers hear of a move over 200 ms apart, or leaderships keep coming for seconds.

**Met:** in one fault.

**Test:** `idempotent-kafkajs-skips-records`.

**Found by:** an independent check of 0.3.0.

**How it showed.** In the case of this name, six clean restarts lost 4 of 57,000 confirmed records.

**The cause.** [KafkaJS's retry leaves out every broker that has answered](kafkajs-skips-records.md), even the new leader of the refused part.

**The fix** (`api/src/data/produce/moved_leaders.rs`). A new leader refuses that client's writes, with an error that it retries, until it must have asked for metadata. A `send()` that races with the move fails at the old leader, with UNKNOWN_SERVER_ERROR, which reaches the application.
Without idempotence, KafkaJS is known by its batches: they have an epoch and no producer id.

Eight senders of five kinds lost 34 of 145,000 records in six restarts. Now they lost none of 338,000, in six such runs. A first draft learnt of a move a turn after its writes did, and still lost 5 in four runs.

| Option that lost, on reading the client | Why |
|---|---|
| Only the final error | KafkaJS then asks for no metadata, and fails for five minutes. |
| Forward the write | The client never learns of the move, and skips the part when the old leader exits. |
| Give the new leader another id or rack in the metadata | For its seed broker the client keeps the same object, and still leaves it out. |
| The same for idempotent producers | Their batches look like Sarama's. And after a final error KafkaJS winds back sequences that were stored, so a next batch of another length would stand before a gap for good. |

**The tests.** The case of this name, and `kafkajs_is_not_told_to_retry_one_part_of_a_send_while_the_new_leader_takes_another`.

**The cost.** A busy producer of KafkaJS sees one `send()` fail at each move, even if it writes to one partition. For five minutes after a move, its first write to the new leader may take a retry.
