# kafkajs-with-saramas-time-out-commits-a-part

**Status:** open, no time. **Kind:** A.

**Feature:** transactions. **Title:** KafkaJS with a time-out of 10 s commits a part of a transaction after an abort.

**What is left:** With no fault, KafkaJS with `timeout: 10000` can commit a transaction after an abort with some records lost and others stored twice, if they have no keys. Use any other time-out.

**Met:** in one fault.

**Test:** `kafkajs-with-saramas-time-out-commits-a-part`.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** In three healthy brokers KafkaJS aborted one record, and then sent ten without keys to three partitions. The send and the commit were confirmed. A reader lacked three records and got three others twice. With a time-out of 30 s it gets all ten once. Release 0.5.0 does not have this.

**The cause.** `has_rewinding_signature` takes a time-out of 10 s for Sarama's, so this KafkaJS is [asked to repeat](../repeats-as-proof.md) its first write after an abort. Only the partition of the aborted record refuses. The client's retry [runs the partitioner again and leaves out the brokers that have answered](keyless-kafkajs-loses-records.md).

**A fix to try.** Do not tell the two by a setting that either program may choose. They differ in their other requests: KafkaJS asks for metadata in version 6, and sends offsets in version 1.
