# probe-ends-consumers-of-kafkajs

**Status:** partly fixed. **Kind:** C.

**Feature:** consuming. **Title:** A reset connection can end KafkaJS amid an admin call or a transaction.

**What is left:** If KafkaJS has its own `clientId`, a reset amid an admin call or a transaction's request can end the application with an uncaught RangeError. Consumers' commits are safe.

**Met:** in rare faults.

**Test:** `an_admin_of_kafkajs_with_its_own_id_is_probed_with_a_whole_frame`.

**Found by:** an independent check of the fixes.

**How it showed.** Producers ended amid an upgrade with faults. The case takes 80 to 260 resets of all of a broker's connections. No record was seen to be lost. 0.3.0 has it too.

**The cause.** To learn whether a client still waits, a broker [probes](../late-requests.md) with the answer's first byte. KafkaJS 2.2.4 keeps what it has buffered when it connects again.
The stale byte shifts the next answer's length, and `processData` throws in a socket's handler, where the application cannot catch it. With a `socketFactory` that holds a lone byte back, as in the case's control, it does not happen.

**The fix.** KafkaJS passes over a whole frame whose correlation id it does not know, and logs "Response without match". That is now its probe. Such a frame would break another client's connection, so it takes more than
[a gateway](../gateway.md) does: OffsetCommit in version 5, which was never the newest of a release of Kafka, or the default client id. The tests are the case of this name, which used to fail in some runs, and `kafkajs_is_probed_with_a_whole_frame_and_other_clients_with_a_byte`.

**Why the rest stays.** Its admin calls and transactions have the versions of Sarama and of Java 2.0. Without any probe, a request that it has given up could undo a later one, which is worse than a crash.

**A fix to try:** Have brokers tell each other the address and client id of whoever has written as only KafkaJS does.
