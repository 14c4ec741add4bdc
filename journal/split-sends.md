# A split send of KafkaJS fails rather than being retried

From cluster version 13 [a gateway](gateway.md) replaces this.

## The problem

A retry of KafkaJS 2.2.4's `send()` leaves out every broker that has answered (`producer/sendMessages.js`). If the refused partition has moved to such a broker, or the partitioner now gives it a record without a key,
that record is never sent again, and the call succeeds. So [rolling restarts](bugs/kafkajs-loses-records-in-a-rolling-restart.md) and [crashes](bugs/kafkajs-skips-records.md) lost confirmed records, as they do on Kafka.

No retry of such a send is safe. But the client asks for metadata only on its way to a retry.

## The options

| Option | Outcome |
|---|---|
| The new leader refuses too, with an error that is retried | Built in `42ce5e3d`, and undone. Each needless retry [lost records without keys](bugs/reminder-makes-kafkajs-lose-records.md). |
| The old leader gives a final error | On reading: the client asks for no metadata, and fails for five minutes. |
| The old leader forwards the write | On reading: the client never learns of the move, and skips the part when that broker exits. |
| Give the new leader another id or rack | On reading: for its seed broker the client keeps the same object. |
| **Refuse the request for metadata that precedes the retry** | Chosen. It is the only one that also covers a crash. |

An error there fails the send. If the old leader has closed the connection, the client's metadata counts as expired, so its next send asks again before it writes anything. That request is answered (`api/src/data/split_sends.rs`).

A broker refuses only on a connection that has written to several partitions in one request, and only if a leader of its topic has moved unknown to it, or has just lost its link. A producer that writes to one partition in each call never loses records, and sees no change.
The first form also covered transactions, and [left their producers stuck](bugs/refused-metadata-ends-a-transactional-kafkajs.md).

## Measured

Twelve partitions on three brokers, each restarted once. One run each, in lost and confirmed records, and failed sends:

| Producer | Clean stops, before | After | Kills, before | After |
|---|---|---|---|---|
| One record a call | 0 of 1,183; 0 | 0 of 1,469; 0 | 0 of 1,551; 0 | 0 of 1,906; 0 |
| Six with keys | 2 of 6,594; 0 | 0 of 8,112; 5 | 3 of 8,868; 0 | 0 of 10,542; 7 |
| Four without | 1 of 4,396; 0 | 0 of 5,428; 6 | 5 of 6,008; 0 | 0 of 7,092; 7 |
| With keys, 20 calls at once | 44 of 44,778; 0 | 0 of 52,158; 23 | 27 of 60,636; 0 | 0 of 62,946; 187 |
| Without, 20 at once | 39 of 30,596; 0 | 0 of 34,676; 43 | 20 of 41,424; 0 | 0 of 44,888; 68 |
| With keys, idempotent | 3 of 2,430; 3 | 0 of 3,828; 9 | 2 of 5,700; 1 | 0 of 10,266; 9 |
| Without, idempotent | 1 of 5,888; 0 | 0 of 6,420; 5 | 2 of 5,968; 0 | 0 of 7,052; 7 |

Both before and after, the idempotent producer with keys [stood still for good](bugs/idempotent-kafkajs-stands-still.md), which was mended too. [What is left](bugs/kafkajs-skips-records.md) is above all the send that no broker can see to be split.
