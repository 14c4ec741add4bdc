# A send of KafkaJS waits for the retry whose sequence it would take

## The problem

An idempotent KafkaJS takes back the sequence of a request whose answer is lost, and gives it to whichever send is next. If that one is stored, the first comes again under a new sequence, [and is stored twice](bugs/concurrent-kafkajs-stores-twice.md).
Release 0.4.0 remembered the first and refused its equal for good, which [refused sound records](faults-of-clients.md#the-guard-that-was-deleted). Release 0.5.0 stored it twice. [A gateway](gateway.md) does not help when its own answer is lost.

## The options

| Option | Outcome |
|---|---|
| Refuse the repeat, as 0.4.0 did | It fails a send that is stored, and any equal record for two minutes. |
| Confirm the repeat with the first one's offset | On reading: a new, equal record would be confirmed as lying before a send that it followed. The sequence would also have to advance without a record. |
| **Refuse the overtaking send, with an error that is retried** | Chosen. The first then comes again under its own sequence, and is known. |

We had turned the last down, because each needless retry [lost records without keys](bugs/reminder-makes-kafkajs-lose-records.md). A retry at a gateway loses nothing. It is still kept to requests for one partition, or whose records all have keys, since those are dealt out as before.
The refusal is NOT_ENOUGH_REPLICAS, and ends 5 s after the first, while KafkaJS's five retries last at least 7.4 s. A connection that was told that the stored batch's request failed for good does not wait (`api/src/data/rewinds.rs`).

At first any client with KafkaJS's bytes was refused so. Sarama 1.45 with its own id and a time-out of 30 s then stored a record out of order, in both cases of [named-sarama-stores-twice](bugs/named-sarama-stores-twice.md).
Now the client must also have asked for metadata as KafkaJS does, which brokers tell each other from cluster version 13.

## Measured

One run each, with the gateway:

| Case | Without the wait | With it |
|---|---|---|
| `concurrent-kafkajs-stores-twice` | 4 of 18,893 twice | none |
| `lost-refusal-lets-kafkajs-store-twice`, and its two late forms | one twice in each | none |
| The two exact histories of two sends | one twice in each | one twice in one |

## The cost

After a lost answer, other sends to that partition are retried until the first has come again, mostly once. If it never comes they wait 5 s, and one with fewer retries than the default may fail.
