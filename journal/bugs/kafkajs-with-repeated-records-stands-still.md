# kafkajs-with-repeated-records-stands-still

**Status:** open, no time. **Kind:** C.

**Feature:** producing. **Title:** An idempotent KafkaJS that repeats a failed send's records keeps failing.

**What is left:** After a `send()` to several partitions has failed with a part stored, an idempotent KafkaJS fails every later one that has another number of records there and repeats a key and value of that part. Make the producer anew.

**Met:** in one fault.

**Test:** `kafkajs-with-repeated-records-stands-still`.

**Found by:** an independent check of the fixes.

**How it showed.** A producer sent the same status for each device. One send failed for a record that was too large, and the later ones had one more device. None succeeded in 30 s: each ended with "The request timed out". Release 0.3.0 has this too.

**The cause.** KafkaJS [takes back the sequences of stored batches](idempotent-kafkajs-stands-still.md). The first fix of that cured this case as well, but [let Sarama store records twice](wide-sarama-stores-twice.md). Since 95f07ecd a wound-back batch that shares a record with the stored one is out of order again (`next_if_apart` in `replication/src/leader/retries.rs`).

**A fix to try:** Store it without a comparison if this connection was told that the stored batch's request failed for good, which `has_given_up` already says. Sarama's cases must still hold.
