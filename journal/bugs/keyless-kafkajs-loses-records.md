# keyless-kafkajs-loses-records

**Status:** client's fault. **Kind:** A.

**Feature:** producing.

**What is left:** If a connection breaks before one broker has its part of a `send()` with records without keys, even an idempotent KafkaJS confirms it, with some records lost and others stored twice.

**Met:** in one fault.

**Test:** `keyless-kafkajs-loses-records`, `keyless-kafkajs-stores-twice`.

**On Kafka:** `keyless-kafkajs-loses-records` lost 54 records and stored 51 twice. On Shoal it was 51 and 55.

**Remedy:** Use `@confluentinc/kafka-javascript` with idempotence. Or set `retry: { retries: 0 }` without idempotence and repeat failed calls, which loses nothing but can store records twice.

**Found by:** an independent check of the fixes.

**How it showed.** Eight producers each had one send of 20 records under way, for nine partitions. Requests to one broker were lost for 0.3 s, and its connections reset. No leader moved and no send failed, but 52 to 54 confirmed records were lost, and about as many stored twice. One record without a key in each send is enough. Release 0.3.0 has this too.

**The cause.** The client's retry runs the partitioner again, and [leaves out the brokers that have answered](kafkajs-skips-records.md). The remaining broker has stored nothing of the first attempt, so the batches are in sequence, and [its check](keyless-kafkajs-stores-twice.md) does not apply.

**Not built.** A broker could fail a connection's first request to several partitions if it has records without keys, and its producer has written before. That is [a guess about a client](../faults-of-clients.md), and fails harmless sends after an idle connection was closed.

**The remedies** are [shown on both brokers](../faults-of-clients.md#the-remedies).
