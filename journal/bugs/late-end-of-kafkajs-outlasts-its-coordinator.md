# late-end-of-kafkajs-outlasts-its-coordinator

**Status:** limit. **Kind:** B.

**Feature:** transactions.

**What is left:** Behind a proxy that keeps its socket open, a late EndTxn of a client with KafkaJS's versions can end the next transaction at a coordinator that has moved away and back. KafkaJS itself cannot meet this, and Sarama only without its handshake and under a client id of its own.

**Met:** in rare faults.

**Test:** `late-end-after-a-move-away-and-back`, `one_counts_whose_client_may_be_kafkajs`.

**On Kafka:** `late-end-after-a-move-away-and-back` ends the same, and there it takes no move.

**Two histories:** An EndTxn of the last transaction has lain at a proxy. Or the producer has returned to its old connection, and ends the open transaction. This version of the request names no transaction, so the bytes are the same.

**Found by:** reading the fix of [new-term-forgets-the-connection-that-kafkajs-has-left](new-term-forgets-the-connection-that-kafkajs-has-left.md).

**The cause.** The broker does not know which connection the producer has used meanwhile. Others' old connections are closed, but KafkaJS would then fail its commit, so it is only probed, and a proxy answers that.

**The fix.** A coordinator remembers which transaction was open when its term ended. If that has ended elsewhere, and the producer's connection has brought nothing since, an EndTxn on it closes it, unless the client may be KafkaJS. Sarama must [repeat](../repeats-as-proof.md) any such request over a connection from before the term.

By its source, KafkaJS 2.2.4 itself cannot meet this: after an EndTxn without an answer it stays in COMMITTING or ABORTING, and begins no other transaction. It takes another client that sends version 1 and names no software.

**The tests.** `an_end_that_lay_at_a_proxy_…` in `api/tests/api/transaction_coordinator/late.rs`.

**What failed.** Closing for every client [failed sound commits of KafkaJS](returning-coordinator-fails-commits-of-kafkajs.md) after one pause of a broker.
