# probe-ends-consumers-of-kafkajs

**Status:** partly fixed. **Kind:** C.

**Feature:** consuming. **Title:** Behind NAT, a reset connection can end KafkaJS amid an admin call or a transaction.

**What is left:** If KafkaJS has its own `clientId`, and brokers see it at different addresses or the cluster version is below 13, a reset amid an admin call or a transaction's request can end the application with an uncaught RangeError.

**Met:** in rare faults.

**Test:** `so_it_is_at_a_broker_that_sees_another_address`.

**Found by:** an independent check of the fixes.

**How it showed.** Producers ended amid an upgrade with faults. The case takes 80 to 260 resets of all of a broker's connections. No record was seen to be lost. 0.3.0 has it too.

**The cause.** To learn whether a client still waits, a broker [probes](../late-requests.md) with the answer's first byte. KafkaJS 2.2.4 keeps what it has buffered when it connects again.
The stale byte shifts the next answer's length, and `processData` throws in a socket's handler, where the application cannot catch it. With a `socketFactory` that holds a lone byte back, as in the case's control, it does not happen.

**The fix.** KafkaJS passes over a whole frame whose correlation id it does not know, and logs "Response without match". That is now its probe. Such a frame would break another client's connection, so it takes more than
[a gateway](../gateway.md) does: OffsetCommit in version 5, which was never the newest of a release of Kafka, or the default client id. The tests are the case of this name, which used to fail in some runs, and `kafkajs_is_probed_with_a_whole_frame_and_other_clients_with_a_byte`.

**The second fix.** KafkaJS begins with ApiVersions in version 2 and correlation id 0, and then Metadata in version 6. Java 2.0 does too, but drops that connection at once. From cluster version 13 the broker tells all others that client's address and id, and any connection of that name which does not greet gets the whole frame.
The tests are `an_admin_of_kafkajs_with_its_own_id_is_probed_with_a_whole_frame`, which was expected to fail, and `so_it_is_at_every_broker_but_not_java_which_greets_each`.

**What failed.** At first a commit in version 5 marked the name too, and seed 93 then sent the frame to another library of the same name. On reading, an urgent byte of TCP lost as well: no application sees it, unless some box on the way clears its flag.
