# gateways-repeat-passes-for-the-producers

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** A quiet producer of Kafka 2.0 fails writes when its gateway fails.

**What is left:** If Java's idempotent producer of Kafka 2.0 has been silent for two days, and its gateway fails as it writes again, some writes fail with UNKNOWN_SERVER_ERROR. Use a newer client.

**Met:** in one fault.

**Test:** `gateways-repeat-passes-for-the-producers`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** With its gateway paused, 5 of 100 writes failed, as with a paused leader in 0.5.0. Amid a cut 676 failed, and one partition took no more from that producer.

**The cause.** As in [the journal of forgotten producers](../forgotten-producers.md), a later batch is refused once. But the new gateway repeats it, which the leader takes for proof that the client has no earlier one.

**A fix to try:** Let a gateway repeat that refusal only for a batch with the bytes of KafkaJS.
