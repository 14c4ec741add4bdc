# gateways-repeat-passes-for-the-producers

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** With its gateway paused, 5 of 100 writes failed, as with a paused leader in 0.5.0. Amid a cut 676 failed, and one partition took no more from that producer.

**The cause.** As in [the journal of forgotten producers](../forgotten-producers.md), a later batch is refused once. But the new gateway repeats it, which the leader takes for proof that the client has no earlier one.

**The fix.** A gateway repeats a batch that has timed out or left a gap only in KafkaJS's version. Other clients get the error, and repeat their own earliest batch.

**The test.** `a_gateway_does_not_repeat_a_batch_of_kafka_2_0_that_leaves_a_gap`. The case needs the jars of Kafka 2.0, and was not run again.
