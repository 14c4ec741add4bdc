# keyless-kafkajs-stores-twice

**Status:** partly fixed. **Kind:** B.

**Feature:** producing. **Title:** An idempotent KafkaJS can store records without keys twice.

**What is left:** If its gateway fails with an answer, or only some records have keys, an idempotent KafkaJS stores those without keys twice when its retry deals them to other partitions. Give them keys or partitions.

**Met:** in one fault.

**Test:** `so_it_is_at_another_gateway`.

**Found by:** an independent check.

**How it showed.** Four idempotent producers of KafkaJS 2.2.4 each had one `send()` under way, of 20 records without keys for nine partitions. One reset of a broker's connections stored 19 to 28 confirmed records twice. 0.3.0 does so too.

**The cause.** The retry runs the partitioner again, so each partition gets other records under a wound-back sequence. Those were stored as new.

**The fix.** In a connection's first request to several partitions, a batch that begins as the producer's last one did and has other records fails with UNKNOWN_SERVER_ERROR. That ends the send, and the next is stored. A true retry, and any batch in sequence, are not touched.
A partition that stored nothing of the first attempt cannot tell: the batch is in sequence there, and equals a new send of the same record.

**What failed.** At first the refusal made the connection's next batch a replacement, which may not have another length. Two runs then lost 12 and 14 confirmed records, presumably as that send was retried in its turn.

**The tests.** The case and `keyless-kafkajs-after-a-lost-answer`, which failed before, and `a_retry_that_is_dealt_out_anew_fails_for_good_and_the_next_send_is_stored`.

**The cost.** The send fails although its records are stored. If a send has failed with a part stored, and the next is the first on a new connection, that one fails too, even with keys.

A later check saw the case of this name fail once in nine runs, with 13 records lost and 13 stored twice. That is probably [keyless-kafkajs-loses-records](keyless-kafkajs-loses-records.md).

**The second fix** (`api/src/data/dealings.rs`). A retry comes to the same gateway, which knows it by the first records of its batches: dealing them out anew does not change that set. It is refused as a whole, with an error that KafkaJS retries, until the partitioner's turns have come round. It is then a true retry.
After three refusals the send fails. `keyless-record-is-stored-again-in-another-partition` failed before, and `a_retry_that_is_dealt_out_anew_is_refused_until_it_is_a_true_one_or_fails` has both ends. The price is that an equal send to other partitions, just after a reconnection, can fail once.

**Why the rest stays.** Another gateway has not seen the first attempt, and the partition that has it may not be in the retry. Where some records have keys, the first records differ too.
