# quiet-kafkajs-loses-records-before-the-raise

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** It is the history of [quiet-kafkajs-loses-confirmed-records](quiet-kafkajs-loses-confirmed-records.md), on brokers that were upgraded from 0.5.0. Of 420 confirmed records, 15 to 23 were in no log and 27 to 32 were there twice, in four runs.
At version 13 with one leader, 60 were there twice. Both hold after 20 hours of silence, and on 0.5.0. That breaks P2 and P12.

**The cause.** `ClientProfile::may_reroute_retries` took a connection for KafkaJS's only if it had asked for the versions, and KafkaJS asks only its seed. So every other broker still refused a forgotten producer's first batch.
A gateway repeats that batch itself, which hid this wherever a tunnel is used.

**The fix.** A batch with the bytes of KafkaJS begins at once on any connection, unless that has brought an earlier batch which was not confirmed (`api/src/data/unconfirmed.rs`). See [the options](../forgotten-producers.md).

**The tests.** `a_forgotten_kafkajs_or_sarama_begins_at_once_on_any_connection`, and the cases `quiet-kafkajs-loses-records-before-the-raise` and `quiet-kafkajs-stores-twice-at-one-leader`.
The second held by chance once the choice of gateways had changed, so it now asserts that its leader is the gateway.

**The cost.** An entry in a table for each batch in flight, for such clients only.
