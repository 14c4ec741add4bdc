# only-the-last-broker-is-listed

**Status:** open, tried. **Kind:** C.

**Feature:** failover. **Title:** After all brokers have stopped, some clients need the one that stopped last.

**What is left:** After all brokers have stopped one by one, kafka-python needs the one that stopped last, and so does librdkafka with `metadata.recovery.strategy=none`. Start that broker, or restart the client.

**Met:** in rare faults.

**Test:** `only-the-last-broker-is-listed`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** Three brokers stopped 5 s apart. The first two returned, and went on after `shoal gone`.

| Client | Went on without the third |
|---|---|
| Producers and consumers of librdkafka 2.3, 2.10, 2.12 and 2.16, untuned | All 24 if its port refused connections, and all 16 if it was silent |
| Those of 2.10, 2.12 and 2.16 with `metadata.recovery.strategy=none` | None of 6, in 110 s |
| Producers of kafka-python 3.0.13, untuned | None of 4, in 60 s. All did once it was back. |

**The cause.** Metadata lists only the brokers in service, and these clients forget all others and never go back to their seeds. By its source, Kafka too lists only brokers that are not fenced (`getAliveBrokerNodes`). It was not run.

**What failed.** We listed the stopped brokers too, once they were most. All four producers of kafka-python then went on. But a list of groups is asked of every listed broker. With two of three stopped,
librdkafka's waited out its time-out, and `shoal group list` failed. Both answer at once today. So it was not kept.

To have a stopping broker answer no Metadata would not help, since the last one gives its list before it is told to stop.

Listing the stopped ones only where a request names topics would spare most lists of groups. It was not built: kafka-python lists by whatever metadata it had last, and `CONTRIBUTING.md` allows no guess about a client where Kafka fails the same history.
