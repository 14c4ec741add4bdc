# concurrent-kafkajs-is-refused-for-good

**Status:** open, tried. **Kind:** C.

**Feature:** producing. **Title:** Concurrent sends of an idempotent KafkaJS can fail for good after its gateway changes.

**What is left:** If its gateway changes amid its concurrent sends of different sizes, an idempotent KafkaJS can fail every later send to that partition, until the producer is made anew.

**Met:** in one fault.

**Test:** `concurrent-kafkajs-is-refused-for-good`.

**Found by:** an independent check of the fixes.

**The cause.** KafkaJS subtracts a failed send's records from its sequence, whatever was stored since. It then stands inside an earlier batch, and it never takes a new epoch.

**What failed.** 460438ff stored such a batch once its producer had been out of order for 3 s. The case held, but [Sarama then stored records twice](named-sarama-stores-twice.md), which is worse than a send that fails. So we undid it.

**A fix to try:** Compare such a batch, record by record, with what its sequences already hold.
