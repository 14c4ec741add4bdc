# concurrent-kafkajs-stores-twice

**Status:** client's fault. **Kind:** B.

**Feature:** producing.

**What is left:** An idempotent KafkaJS with concurrent sends can store a record twice if an answer is lost, and a second send hangs at the old broker while the first is repeated at a new one, or that repeat is over 5 s late.

**Met:** in rare faults.

**Test:** `second-send-hangs-at-a-former-gateway`.

**On Kafka:** In each of two exact histories of `stock-kafkajs-in-exact-histories`, Kafka stored one record twice and lost another, and Shoal stores one twice in the second if its gateway changes meanwhile, which `second-send-hangs-at-a-former-gateway` shows.

**Remedy:** Use `@confluentinc/kafka-javascript` with idempotence.

**Found by:** an independent check of the fixes.

**How it showed.** In `concurrent-kafkajs-stores-twice`, three killed leaders doubled 10 to 17 confirmed records.

**The cause.** A batch was stored and its answer lost. KafkaJS wound back, and another send took its sequence. Its retry then came under the next free sequence, and was compared with nothing.

**The guard that was deleted.** In 0.4.0 a leader that stored a batch out of sequence remembered, for two minutes, the last batch that each recent leader took from that producer. A batch that repeated one of them failed with UNKNOWN_SERVER_ERROR. [That did more harm than good](../faults-of-clients.md#the-guard-that-was-deleted).

| Option that lost, on reasoning | Why |
|---|---|
| Confirm it as a retry | It may be a new record with the same contents, which would be lost. |

**The fix.** [A send that would take the sequence of a stored batch waits for that one's retry](../overtaking-sends.md). The case of this name now holds.

**Why the rest stays.** While the second send hangs it holds the first one's sequence, so the repeat comes under the next, in order. It has the bytes of a new send of an equal record.

**The tests.** `an_equal_batch_under_a_later_sequence_is_stored` has the bytes that the broker sees.

**The remedies** are [shown on both brokers](../faults-of-clients.md#the-remedies).
