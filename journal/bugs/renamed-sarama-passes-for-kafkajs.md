# renamed-sarama-passes-for-kafkajs

**Status:** fixed. **Kind:** B.

**Found by:** the fix of [saramas-aborted-write-is-committed](saramas-aborted-write-is-committed.md). It was not shown on real processes.

**The cause.** Only a leader's memory has [the watch](../repeats-as-proof.md) on a write that was not asked for again. And such a Sarama ends a transaction with the bytes of KafkaJS, which repeats no end.

**What failed.** Commit 0df3700cb refused more. That [failed most transactions of Sarama 1.45 after an abort](older-sarama-fails-its-transaction-after-an-abort.md), [lost records of KafkaJS](kafkajs-with-saramas-time-out-commits-a-part.md), and [failed its commits](kafkajs-cannot-commit-after-its-second-reconnection.md).

**The fix.** From cluster version 13 KafkaJS is known by facts: its transactions' writes come through tunnels, and brokers [tell each other its name](probe-ends-consumers-of-kafkajs.md). Any other client must repeat such an end.
And a new leader watches the transaction that follows an abort, as if its first batch had come over another connection.

**The tests.** `a_watched_producer_cannot_go_on_at_another_leader` and `a_late_end_in_the_version_of_kafkajs_does_nothing_though_its_producer_has_no_connection`, which were expected to fail until then.

**The cost.** A transaction of Sarama, or of franz-go in the explicit flow, fails if it follows an abort and one of its leaders moves. KafkaJS with its own client id behind NAT can fail the commit that is a new connection's first request.
