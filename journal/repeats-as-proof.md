# Repeats as proof

A request of the explicit flow names no transaction. Until 0.5.0 a broker told a late one by the order of connections, and by probing its socket. An independent check broke both:
[a late write that comes first](bugs/saramas-aborted-write-is-committed.md) meets no newer connection, and [a proxy](bugs/late-abort-through-haproxy-tears-a-confirmed-commit.md) opens its connection late and answers every probe.

One thing shows that a client still wants a request, through any proxy: it sends it again after a refusal, over the same connection.

| Request | Is refused once if | Except |
|---|---|---|
| A write | it would be its producer's first in the log since an abort of its epoch | librdkafka, whose next batch has the given-up sequence, so that the log refuses one of the two. A client that may be KafkaJS is *watched*. So are Sarama and franz-go, if some batch of the aborted transaction has come. |
| EndTxn | its epoch has had an end, and its connection has had no awaited answer | A client that may be KafkaJS, unless the producer's own connection is still open |
| An addition | the same, and the producer's own connection is still open | A client that may be KafkaJS |
| Offsets | their connection has had no awaited answer, or is older than an abort | |
| An end or an addition of Sarama | its connection is older than the coordinator's term | Others' connections are closed, as before |

An *awaited answer* is one to ApiVersions, or to an earlier request about a transaction. Sarama 1.45 does not wait for the first.

A *watched* batch is stored unasked. If it was late, its client has left that connection, and cannot commit before it has written to the partition over another. So a new batch over another connection gets UNKNOWN_PRODUCER_ID, on which clients abort. A retry moves the watch to its connection.

## The options

| Option | Outcome |
|---|---|
| Close every connection that is older than the abort | Not built. It says nothing of a connection that a proxy opens late, and fails all else that is under way on it. |
| Take the repeat over any connection | Not built. Sarama makes four attempts over four connections, and a proxy can bring them all late. |
| Ask every client to repeat its write | Built. librdkafka's 50th transaction stood for 15 s in a healthy cluster, since its abort awaits a batch that it no longer sends. |
| Ask all but librdkafka and KafkaJS, and tell that from Sarama by its time-out | Built, and undone after an independent check. Sarama 1.45 failed 21 of about 24 transactions after an abort, franz-go waited 5 s for each, and a KafkaJS with Sarama's time-out lost 3 records of 10. Two records a partition had hidden the first. |
| Refuse KafkaJS's first end of a connection, once an earlier end has come over a new one | Built, and undone: its second reconnection failed a commit. |
| Refuse every first addition of a connection | Built, and narrowed. A late addition only opens an empty transaction. |
| Refuse every first end of a connection | Only for clients that repeat it. KafkaJS would fail a commit after each move of its coordinator. |
| Spare Java, which takes a new epoch when it aborts with a write in doubt | Not built. One rule with fewer guesses costs it one retry. |

**A wrong guess** was that KafkaJS asks for the versions on each connection, and so could be told from Sarama 1.45. By its source it asks only its first broker.

## What was checked

Sarama 1.45 and 1.62, kafka-python 3, Java 3.9 and franz-go (held to the explicit flow) each ran ten transactions, of which every other aborted, with no error: the cases `…-goes-on-after-aborts`.
librdkafka and KafkaJS ran the older cases of `transactions`. The cases of `asked_again.py` have the loads that the first design failed.

## Tests that changed

Their raw clients sent each request once, over connections without a handshake, which is just what a late request looks like. `ByHand`, the API's `Cluster::ask` and the offsets of `late-offsets-join-the-next-transaction` now ask for the versions first.
`ByHand`, the API's writers and the simulator's repeat a write on this one refusal. Two tests and a case that asserted a late request to count now assert that it does not.
[A check](check-of-late-requests.md) found seven of these changes weaker, and five have been tightened. Still, most raw clients now ask for the versions, and every habit of the simulator's writer bears the refusal. So only the API's tests and the cases reach the watch.
