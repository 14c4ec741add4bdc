# kafkajs-with-repeated-records-stands-still

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** A producer sent the same status for each device. One send failed for a record that was too large, and the later ones had one more device. None succeeded in 30 s: each ended with "The request timed out". Release 0.3.0 has this too.

**The cause.** KafkaJS [takes back the sequences of stored batches](idempotent-kafkajs-stands-still.md). The first fix of that cured this case as well, but [let Sarama store records twice](wide-sarama-stores-twice.md). Since 95f07ecd a wound-back batch that shares a record with the stored one is out of order again (`next_if_apart` in `replication/src/leader/retries.rs`).

**The fix.** It is stored without a comparison if its connection was told that the stored batch's request failed for good (`api/src/data/rewinds.rs`). Sarama never sends a confirmed batch again. A connection that is lost just then still needs the comparison.

**The tests.** The case of this name, and `after_a_request_has_failed_for_good_its_records_may_come_again_with_more`.
