# kafkajs-with-saramas-time-out-commits-a-part

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** In three healthy brokers KafkaJS aborted one record, and then sent ten without keys to three partitions. The send and the commit were confirmed. A reader lacked three records and got three others twice. With a time-out of 30 s it gets all ten once. No release had this.

**The cause.** `has_rewinding_signature` takes a time-out of 10 s for Sarama's, so this KafkaJS is [asked to repeat](../repeats-as-proof.md) its first write after an abort. Only the partition of the aborted record refuses. The client's retry [runs the partitioner again and leaves out the brokers that have answered](keyless-kafkajs-loses-records.md).

**The fix.** The time-out no longer counts. A client with the bytes of both is never asked again. It is watched instead, and its only refusal makes it abort.

**The tests.** `a_client_that_may_be_kafkajs_is_not_asked_again_but_cannot_go_on_over_another_connection`, and the case of this name.

**The cost.** Its transaction after an abort fails if it connects anew between two batches of a partition, with none to retry.
