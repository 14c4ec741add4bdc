# Repeats as proof

A request of the explicit flow names no transaction. Until 0.5.0 a broker told a late one by the order of connections, and by probing its socket. An independent check broke both:
[a late write that comes first](bugs/saramas-aborted-write-is-committed.md) meets no newer connection, and [a proxy](bugs/late-abort-through-haproxy-tears-a-confirmed-commit.md) opens its connection late and answers every probe.

One thing shows that a client still wants a request, through any proxy: it sends it again after a refusal, over the same connection.

| Request | Is refused once if | Except |
|---|---|---|
| A write | it would be its producer's first in the log since an abort of its epoch | librdkafka and KafkaJS, whose next batch has the given-up sequence, so that the log refuses one of the two |
| EndTxn | its epoch has had an end, and its connection has had no awaited answer | A client that may be KafkaJS, unless the producer's own connection is still open, or an earlier end came over a new one |
| An addition | the same, and the producer's own connection is still open | A client that may be KafkaJS |
| Offsets | their connection has had no awaited answer, or is older than an abort | |
| An end or an addition of Sarama | its connection is older than the coordinator's term | Others' connections are closed, as before |

An *awaited answer* is one to ApiVersions, or to an earlier request about a transaction. Sarama 1.45 does not wait for the first.

## The options

| Option | Outcome |
|---|---|
| Close every connection that is older than the abort | Not built. It says nothing of a connection that a proxy opens late, and fails all else that is under way on it. |
| Take the repeat over any connection | Not built. Sarama makes four attempts over four connections, and a proxy can bring them all late. |
| Ask every client to repeat its write | Built. librdkafka's 50th transaction stood for 15 s in a healthy cluster, since its abort awaits a batch that it no longer sends. |
| Refuse every first addition of a connection | Built, and narrowed. A late addition only opens an empty transaction. |
| Refuse every first end of a connection | Only for clients that repeat it. KafkaJS would fail a commit after each move of its coordinator. |
| Spare Java, which takes a new epoch when it aborts with a write in doubt | Not built. One rule with fewer guesses costs it one retry. |

**A wrong guess** was that KafkaJS asks for the versions on each connection, and so could be told from Sarama 1.45. By its source it asks only its first broker.

## What was checked

Sarama 1.45 and 1.62, kafka-python 3, Java 3.9 and franz-go (held to the explicit flow) each ran ten transactions, of which every other aborted, with no error: the cases `…-goes-on-after-aborts`.
librdkafka and KafkaJS ran the older cases of `transactions`. The time that a retry takes is the client's own back-off, and was not measured.

## Tests that changed

Their raw clients sent each request once, over connections without a handshake, which is just what a late request looks like. `ByHand`, the API's `Cluster::ask` and the offsets of `late-offsets-join-the-next-transaction` now ask for the versions first.
`ByHand`, the API's writers and the simulator's repeat a write on this one refusal. Three tests that asserted a late request to count now assert that it does not.
