# librdkafka-hangs-after-a-blackout

**Status:** open, no time. **Kind:** C.

**What is left:** A stock transactional producer of librdkafka (2.16.2) that commits offsets often hangs once all brokers have been down at the same time. Nothing is lost. Give it `metadata.recovery.strategy=none`. The case `librdkafka-hangs-after-a-blackout` is expected to fail.

**Met:** in one fault.

**Found by:** the test `librdkafka_bills_each_trip_once`, which has since been given that setting.

[The entry on transactions](../transactions.md#librdkafka-after-a-blackout) has what is known of the cause, which seems to lie in the client. Nobody has tried it against Kafka, or looked for a way in which a broker could avoid it.
An independent check showed it again with the case, which holds with the setting. The audit does not show it, since it kills and restarts its applications.
