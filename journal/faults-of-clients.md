# No new guess about a client, where Kafka fails the same history

## The problem

Sixteen losses and wrong answers of stock clients stayed open while guess after guess was added for them, and the guesses caused bugs of their own. An independent check of 0.4.0 ran all sixteen on Kafka 4.4, which failed in each.
Nine are faults of a client library. In seven, no broker can tell the good history from the bad one.

That does not make KafkaJS safe. Through six restarts it lost 105 of 150,800 confirmed records on Shoal, and 142 of 157,440 on Kafka.

## The decision

- One loss could be closed by a fact, and [was](fence-by-opening.md).
- The others are listed apart, each with its run on Kafka and its remedy or its two histories. `lab/cases/cases kafka NAME` runs an unchanged case on Kafka.
- The guesses that remain are not extended. One was deleted.
- A broker logs one warning for each client id that writes as KafkaJS does. A wrong guess costs one line.

## The remedies

| KafkaJS's replacement | Eight exact histories | Six restarts on Shoal | On Kafka |
|---|---|---|---|
| None | Each lost or repeated a record on Shoal | 105 of 150,800 lost, 62 twice | 142 of 157,440 lost, 167 twice |
| `retry: { retries: 0 }` and no idempotence; the application repeats a call, and makes a transactional producer anew | None lost | 0 of 65,680 lost, 461 twice | 0 of 76,960 lost, 633 twice |
| `@confluentinc/kafka-javascript` 1.11.1 with idempotence | None lost or repeated | 0 of 121,520, none twice | 0 of 121,040, none twice |

These are of one run each, so they show that a fault exists and not how often. The histories are in `lab/cases/clients/kafkajs_remedies.py`. KafkaJS has no later release than 2.2.4.

## The guard that was deleted

A leader remembered batches whose sequences KafkaJS had used again, and refused any batch with the same records for two minutes. It guessed that a refusal is read within 10 s.

It failed sends that were stored, and our own guide says to repeat a failed send. An application that did so stored 10, 6 and 16 records twice in three runs. Without the guard it stored 19, 9 and 21, among more records. The guard also refused sound, equal records.
Now an application that never repeats gets a duplicate in place of an error.

## Designs that lost

The check tried each in a proxy, but for the last.

| Design | Outcome |
|---|---|
| One broker leads everything, and forwards | No send is split, so nothing was lost in eight histories, and 0 of 42,800 records in the restarts. 80 were stored twice. But KafkaJS's consumers get the same metadata, so Fetch, ListOffsets and DeleteRecords must be forwarded too, with rights, quotas and bounds on memory. [It has since been built](gateway.md). |
| Every answer shows new brokers, so that a retry skips none | It still lost records after a time-out, and repeated some in all eight histories. |
| A used sequence never takes other records | Producers were stuck in two histories, and one still stored a record twice. |
| A used sequence gets a final error at once | Producers that stored twice fell from 9 to 4 of 12. It only narrows the fault. |
| Refuse KafkaJS's unsafe mode | Its retry setting is not on the wire, so safe producers would be refused too. |

## A wrong guess

We advised librdkafka's `enable.gapless.guarantee` against [duplicates in a new epoch](bugs/new-epoch-stores-twice.md), and had never run it. It does not help, on either broker. A remedy now counts only once a case shows it.
