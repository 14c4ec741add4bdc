# lost-refusal-lets-kafkajs-store-twice

**Status:** client's fault. **Kind:** B.

**Feature:** producing.

**What is left:** If the answer to one of two concurrent sends is lost, an idempotent KafkaJS can store a record twice, even though no leader moves.

**Met:** in one fault.

**Test:** `lost-refusal-lets-kafkajs-store-twice`, `late-refusal-lets-kafkajs-store-twice`, `late-refusal-lets-a-hasty-kafkajs-store-twice`.

**On Kafka:** In `late-refusal-lets-a-hasty-kafkajs-store-twice` the sends a and b leave b, b, so a is lost. On Shoal they leave b, a, b.

**Remedy:** Use `@confluentinc/kafka-javascript` with idempotence.

**Found by:** an independent check of the fixes.

**How it showed.** Two sends were confirmed, and the log held three records.

**The cause.** KafkaJS gives a retry a new sequence (`producer/sendMessages.js`), and it then equals a new send of the same record. [The guard against that](concurrent-kafkajs-stores-twice.md) refused such a retry only once, and that refusal could be lost too.

**What was tried.** In 0.4.0 the leader forgot the batch only if the producer wrote again within 10 s of the refusal, over a connection that had carried one. A `requestTimeout` under 10 s defeated that.
It also refused sound records: an application that sent an equal one every 11 s failed ten sends in a row. [The guard has been deleted](../faults-of-clients.md#the-guard-that-was-deleted).

**The remedies** are [shown on both brokers](../faults-of-clients.md#the-remedies).
