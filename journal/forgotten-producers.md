# How a forgotten producer begins

**The problem.** A log that has forgotten a producer cannot see a gap before its next batch. 0.5.0 took any, and [librdkafka lost records](bugs/quiet-producer-loses-confirmed-records.md).
So we refused that batch once, since a client retries from its earliest. We thought that every client bears a retriable error. With no fault at all, [KafkaJS then lost records](bugs/quiet-kafkajs-loses-records-before-the-raise.md)
and [Sarama 1.45 failed them](bugs/quiet-sarama-fails-its-sends.md).

An earlier batch can be missing in two ways.

| It went | Who does that | What follows if the later one is stored | Who can know |
|---|---|---|---|
| Over the same connection, and was refused | Any client with several batches in flight | Librdkafka confirms a record that no log has | That connection, exactly |
| To the last leader, which has not answered | Java | Its send fails, and it is told so | Only the client |

**The choice.** The first is now known, and not asked. A connection notes the last batch of each partition and producer as it arrives, before anything can refuse it, and forgets it on its success (`api/src/data/unconfirmed.rs`).
A batch that is beyond a noted one must be repeated. So must any, for ten minutes after a batch that could not be read or noted.

Only a refusal finds out the second. So a guess remains: a batch is spared that refusal if it has the bytes of KafkaJS and Sarama 1.45, which Java's never has, and its connection has not greeted as another client.
A client with librdkafka's habit that is taken for them loses no record. Other clients' connections note nothing, and pay nothing.
A tunnel does not bring all of its client's batches, so there the refusal stays, and the gateway repeats the batch.

Each figure is one run of a case, after 50 hours of silence.

| Rule | KafkaJS before the raise, of 420 | KafkaJS at one leader, of 420 | Sarama 1.45, of 12,000 |
|---|---|---|---|
| Refuse all but a connection that greeted as KafkaJS | 26 lost, 30 twice | 60 twice | 111 failed |
| Spare them unless an earlier batch is unconfirmed | None | None | None |

We also had 17 producers write 500 records each after that silence: Sarama 1.45 at four settings of its version, with its own client id and another, Sarama 1.62 at two, franz-go, kafka-python 3, aiokafka,
and KafkaJS with and without transactions. Every record was stored once, and none failed.

**A wrong guess.** We thought that librdkafka with `api.version.request=false` would pass for KafkaJS, and wrote a case. It held with the notes taken out too: any `broker.version.fallback` that allows idempotence makes it greet.
So no stock client is known to need the notes against a loss. They keep the order of a spared client's batches, and keep a loss from resting on a guess.

| Option that lost, on reasoning alone | Why |
|---|---|
| Keep each expired producer's last sequence | It is exact, but grows for ever or must itself be evicted. Logs that 0.5.0 wrote, and copies of compacted logs, have nothing to keep. The rule would still be needed. |
| Refuse only while the leader is new | It needs no guess. But KafkaJS would lose records in the minutes after each rolling restart. |
| Never refuse without a noted batch | It needs no guess either. Java's send would fail in a failover, as in `quiet-producer-of-java-fails-in-a-failover`. |
| Hold the batch for a while | Java sends the earlier one only after its time-out of 30 s. |

**What it rests on.** A client that is spared does not write to a new leader while the old one owes it an answer. One that did, and had those bytes, would get an error for the earlier batch, as in 0.5.0.

**The tests.** `crates/api/tests/api/forgotten.rs`. Half of the seeds' producers that use gateways have those bytes, with five batches in flight.
