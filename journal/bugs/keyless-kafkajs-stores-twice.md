# keyless-kafkajs-stores-twice

**Status:** partly fixed. **Kind:** B.

**Feature:** producing. **Title:** An idempotent KafkaJS can store records without keys twice.

**What is left:** If an answer is lost, an idempotent KafkaJS stores records without keys twice when its retry deals them to other partitions. Give them keys or partitions.

**Met:** in one fault.

**Test:** `keyless-record-is-stored-again-in-another-partition`.

**Found by:** an independent check.

**How it showed.** Four idempotent producers of KafkaJS 2.2.4 each had one `send()` under way, of 20 records without keys for nine partitions. One reset of a broker's connections stored 19 to 28 confirmed records twice. 0.3.0 does so too.

**The cause.** The retry runs the partitioner again, so each partition gets other records under a wound-back sequence. Those were stored as new.

**The fix.** In a connection's first request to several partitions, a batch that begins as the producer's last one did and has other records fails with UNKNOWN_SERVER_ERROR. That ends the send, and the next is stored. A true retry, and any batch in sequence, are not touched.
A partition that stored nothing of the first attempt cannot tell: the batch is in sequence there, and equals a new send of the same record.

**What failed.** At first the refusal made the connection's next batch a replacement, which may not have another length. Two runs then lost 12 and 14 confirmed records, presumably as that send was retried in its turn.

**The tests.** The case and `keyless-kafkajs-after-a-lost-answer`, which failed before, and `a_retry_that_is_dealt_out_anew_fails_for_good_and_the_next_send_is_stored`.

**The cost.** The send fails although its records are stored. If a send has failed with a part stored, and the next is the first on a new connection, that one fails too, even with keys.

A later check saw the case of this name fail once in nine runs, with 13 records lost and 13 stored twice. That is probably [keyless-kafkajs-loses-records](keyless-kafkajs-loses-records.md).

**A fix that was weighed, and not built.** A client's retry now comes to the same gateway, which could know it by the first records of its batches: dealing them out anew does not change that set. But it could only fail the send. To confirm it unstored would leave a gap in the second partition's sequences, and would drop a true second send of the same records.
