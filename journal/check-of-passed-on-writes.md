# A check of passed-on writes, late requests and queues

An independent check of 0.6.0's fixes: [the gateway](gateway.md), [repeats as proof](repeats-as-proof.md), [last deliveries](last-deliveries.md), [owed letters](owed-letters.md) and [admission](admission-by-delivery.md). It ran on two crowded cores.

## Found

Each case failed at least twice, and holds in its control.

| Bug | It takes | In 0.5.0 |
|---|---|---|
| [quiet-kafkajs-loses-records-before-the-raise](bugs/quiet-kafkajs-loses-records-before-the-raise.md), which **loses records** | two days of silence | no |
| [write-of-a-dead-kafkajs-undoes-a-later-one](bugs/write-of-a-dead-kafkajs-undoes-a-later-one.md) | a cut of one second | no |
| [old-leader-reorders-kafka-python](bugs/old-leader-reorders-kafka-python.md) | a planned move of a leader | no |
| [concurrent-kafkajs-never-recovers](bugs/concurrent-kafkajs-never-recovers.md) | a cut link, or a restart | no |
| [far-leaders-are-out-of-a-gateways-reach](bugs/far-leaders-are-out-of-a-gateways-reach.md) | round trips of over 400 ms | no |
| [quiet-sarama-fails-its-sends](bugs/quiet-sarama-fails-its-sends.md) | two days of silence | no |
| [kafkajs-passes-the-admission-of-writes](bugs/kafkajs-passes-the-admission-of-writes.md) | overload | yes |

The first case at first lost a few records in its control and on 0.5.0 too, probably as leaders moved back after the upgrade. It now makes its topic last, and then held three times of three in both.

## What held

| What ran | Result |
|---|---|
| The audit's short checks with transactions: four brokers, 200 s and 15 faults | All 37 held. |
| Four storms of 140 to 150 s, on three and five brokers: kills, stops, pauses, cuts and resets. Eleven producers of KafkaJS with keys, and two consumers | Of 123,000 records no confirmed one was lost or at another offset. Transactions were whole and once, and the consumers skipped nothing. Of idempotent producers, only the concurrent one stored records twice, in sends that failed. |
| That load through the raise to version 13, with no fault | Nothing failed. |
| Four storms of transactions with offsets, by Sarama 1.45 and 1.62 and kafka-python 3. Clients were cut off, and brokers killed, paused, cut off or moved. | Of 11,500 transactions none was torn, and no aborted record or offset counted. On 0.5.0 the same checker found an aborted record. |
| A share group of three clients with dead letters, through 16 faults | Of 33,600 records none was skipped, settled twice, given up early or left without its letter. |
| Letters about records of open transactions | They had their keys and values. |
| Threefold overload by librdkafka, with two stalls of 2 s and a power cut | Nothing was lost, no stall moved a leader, and every transaction and commit succeeded. A light writer waited up to 6.4 s. |
| Through a gateway: records of 60 MB, 60,000 sends with `acks: 0`, and backlogs in twelve partitions | All arrived, and no partition starved. |
| A DeleteRecords by hand whose client closed during a cut between gateway and leader, four times | It deleted nothing. |

## Leads

- While links between brokers were cut, KafkaJS often fetched a group's earlier offsets just after a commit of its transaction had been confirmed. It cannot ask for stable offsets. This was not compared with 0.5.0.
- After a write has failed, Sarama 1.45 fails dozens of transactions, and a step of kafka-python 3 can hang for over 45 s. Both are so on 0.5.0.
- One of two Saramas 1.45 that were set to Kafka 2.0 failed 72 of 5,000 records as a link between brokers was cut. It failed none on 0.5.0. Each was run once.
- On starved cores a send of 40 MB through a gateway took 60 s, probably since each attempt has 4.5 s.
- Not run: gateways with logins, Java 2.0, and late ends behind a proxy.
