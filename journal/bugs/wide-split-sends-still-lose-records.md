# wide-split-sends-still-lose-records

**Status:** client's fault. **Kind:** A.

**Feature:** producing.

**What is left:** KafkaJS can confirm a `send()` to several partitions that was stored only in part, if a leader moves and the producer also uses a broker that gets no such sends.

**Met:** in one fault.

**Test:** `bystander-lets-a-split-send-lose-records`.

**On Kafka:** In `bystander-lets-a-split-send-lose-records` 12 sends lost a record, and 4 on Shoal.

**Remedy:** Use `@confluentinc/kafka-javascript` with idempotence. Or set `retry: { retries: 0 }` without idempotence and repeat failed calls, which loses nothing but can store records twice.

**Found by:** an independent check of [the guard of split sends](../split-sends.md), before its release.

**How it showed.** A moved partition's record was lost in three ways: the first split send came after the move, the new leader had only got another topic of the call, or a bystander answered the request for metadata.

**The fix.** A broker watches a topic from any write of KafkaJS, and from when it takes a partition over.

**The tests.** `first-split-send-after-a-move-loses-records` and `send-to-two-topics-loses-records`.

**Why the rest stays.** The bystander cannot tell that client from one that is safe. Brokers would have to tell each other, and nothing in two connections shows that they are one producer's.

**The remedies** are [shown on both brokers](../faults-of-clients.md#the-remedies).
