# A second check of stock clients in 0.5.0

An independent tester read the coordinator of groups, the admin requests and parts of the coordinator of transactions, and compared Shoal's
answers with what stock clients do on them. All runs used the unchanged release. No fix was tried.

## Found

| Bug | Kind | Takes | On Kafka 4.4 |
|---|---|---|---|
| [deletion-of-two-topics-takes-a-third](bugs/deletion-of-two-topics-takes-a-third.md) | lost data | no fault | holds |
| [deleted-topic-rewinds-groups-of-later-topics](bugs/deleted-topic-rewinds-groups-of-later-topics.md) | wrong answer | no fault | holds |
| [kafka-python-describes-a-topic-without-its-configs](bugs/kafka-python-describes-a-topic-without-its-configs.md) | wrong answer | a rack that is cut off | holds |
| [librdkafka-lists-some-groups-without-an-error](bugs/librdkafka-lists-some-groups-without-an-error.md) | wrong answer | a rolling restart | fails, far more rarely |
| [kafka-python-lists-no-groups-of-a-broker-that-is-back](bugs/kafka-python-lists-no-groups-of-a-broker-that-is-back.md) | wrong answer | a restart | fails |
| [static-member-that-restarts-amid-a-handover-orphans-partitions](bugs/static-member-that-restarts-amid-a-handover-orphans-partitions.md) | hang | a member's restart | fails |

Each case failed at least twice, and held with its trigger left out.

## What held

The checkers were not tried on planted faults.

| Load | Size | Result |
|---|---|---|
| Copiers with offsets in their transactions: kafka-python 3.0.13, and Sarama 1.62 with its default and its newest versions | 10,064 inputs, 2,870 transactions, 26 faults: kills, pauses, cut links, stalled connections, rolling restarts, a blackout | Each input came once, and no transaction was torn. |
| Copiers of Java and librdkafka in one group, with both protocols mixed. One run had range, and one had static, cooperative members. | 5,778 inputs, 39 members frozen for longer than their sessions, 12 faults of the coordinator | Each input came once. |
| A topic that is made anew three times, under running consumers: Java and librdkafka in both protocols, and kafka-python | one run | All read every record. On Kafka all but Java with `group.protocol=consumer` missed some. |
| Each offset of a compacted and of a plain topic with aborted transactions, through restarts and wiped disks | 5,184 fetches, 18 restarts | No batch or listed offset lay beyond the end of its leader epoch. |

Kafka Streams and Connect were not run.

## Leads

- By reading, DeleteAcls and AlterUserScramCredentials are partly refused as DeleteTopics is, and their repeats give wrong answers.
- By reading, OffsetFetch without `require_stable` gives the old offset between a transaction's answer and its marker. Kafka does so too, but P55 says "never stale". Sarama's groups may meet it in a rebalance.
- By its source, Sarama's group commits the leader epoch that it was given, however far it has read since. After a change of leader, a Java member that takes over should go back to that epoch's end.
- By reading, a fetch can bring records with a high watermark of -1. A program on Sarama or franz-go that reads "up to the high watermark" would stop early.
- By reading, DescribeConfigs answers only the first of two entries for one resource, even if they name different keys.
