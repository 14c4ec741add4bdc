# half-keyed-kafkajs-stores-twice

**Status:** client's fault. **Kind:** B.

**Feature:** producing.

**What is left:** If an answer is lost, an idempotent KafkaJS can store records twice when one `send()` has records both with and without keys.

**Met:** in one fault.

**Test:** `half-keyed-kafkajs-stores-twice`.

**On Kafka:** `half-keyed-kafkajs-stores-twice` lost 36 confirmed records, where Shoal stored 7 twice. Of 24 further producers, 13 lost records and 5 were stuck on Kafka. On Shoal 9 stored records twice, and none lost any. Kafka can also fail a send that Shoal doubles.

**Remedy:** Use `@confluentinc/kafka-javascript` with idempotence.

**Found by:** an independent check of the fixes.

**How it showed.** Eight producers each had one send under way, of ten records with keys and ten without. One broker's answers were lost for 0.3 s, and its connections reset. Six or seven sends failed, as they should, but 7 to 14 confirmed records were stored twice, in four runs of five. Release 0.3.0 has this too, with 39 to 59.

**The cause,** as read in the code and not traced. [The refusal of a retry that was dealt out anew](keyless-kafkajs-stores-twice.md) only meets a batch that would be new, in its connection's first request (`Leader::append` in `replication/src/leader/retries.rs`). A batch of another length that shares its keyed records with the stored one is out of order instead, which the client retries. The next attempt is no longer the first request, so a batch of the old length with other records is stored.

**Tried in a proxy.** A final error at once for a used sequence cut the producers that stored twice from 9 to 4 of 12. It only narrows the fault, so it was [not built](../faults-of-clients.md).

**The remedies** are [shown on both brokers](../faults-of-clients.md#the-remedies).
