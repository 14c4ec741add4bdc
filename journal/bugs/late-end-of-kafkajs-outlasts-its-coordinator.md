# late-end-of-kafkajs-outlasts-its-coordinator

**Status:** partly fixed. **Kind:** B.

**What is left:** Behind a proxy that keeps its socket open, a late EndTxn of a client with KafkaJS's versions can end the next transaction at a coordinator that has moved away and back. KafkaJS itself cannot meet this, and Sarama under its default client id only if that coordinator had had no other request of the producer.

**Met:** in rare faults.

**Test:** `nor_does_one_that_is_its_producers_first_request_there`, `nor_does_one_whose_client_may_be_kafkajs`.

**Found by:** reading the fix of [new-term-forgets-the-connection-that-kafkajs-has-left](new-term-forgets-the-connection-that-kafkajs-has-left.md).

**The cause.** The broker does not know which connection the producer has used meanwhile. Others' old connections are closed, but KafkaJS would then fail its commit, so it is only probed, and a proxy answers that.

**The fix.** A coordinator remembers which transaction was open when its term ended. If that has ended elsewhere, and the producer's connection has brought nothing since, an EndTxn on it closes it, unless the client may be KafkaJS.

By its source, KafkaJS 2.2.4 itself cannot meet this: after an EndTxn without an answer it stays in COMMITTING or ABORTING, and begins no other transaction. It takes another client that sends version 1 and names no software.

**The tests.** `an_end_that_lay_at_a_proxy_…` in `api/tests/api/transaction_coordinator/late.rs`. It has not been shown on real processes.

**What failed.** Closing for every client [failed sound commits of KafkaJS](returning-coordinator-fails-commits-of-kafkajs.md) after one pause of a broker.
