# renamed-sarama-passes-for-kafkajs

**Status:** open, tried. **Kind:** B.

**Feature:** transactions. **Title:** With a second fault, a late request of Sarama can still count.

**What is left:** A late write of Sarama can be committed with its next transaction, if the partition's leader then changes before that writes there. Without its handshake and under a client id of its own, a late end through a proxy also counts while it has no connection to its coordinator. Make a new producer after a time-out.

**Met:** in rare faults.

**Test:** `a_watched_producer_cannot_go_on_at_another_leader`, `a_late_end_in_the_version_of_kafkajs_does_nothing_though_its_producer_has_no_connection`.

**Found by:** the fix of [saramas-aborted-write-is-committed](saramas-aborted-write-is-committed.md). It was not shown on real processes.

**The cause.** Only a leader's memory has [the watch](../repeats-as-proof.md) on a write that was not asked for again. And such a Sarama ends a transaction with the bytes of KafkaJS, which repeats no end.

**What failed.** Commit 0df3700cb refused more. That [failed most transactions of Sarama 1.45 after an abort](older-sarama-fails-its-transaction-after-an-abort.md), [lost records of KafkaJS](kafkajs-with-saramas-time-out-commits-a-part.md), and [failed its commits](kafkajs-cannot-commit-after-its-second-reconnection.md).

**A fix to try.** Have a new leader watch too, once KafkaJS can be told from Sarama. It would fail Sarama's transaction after an abort at each change of leader.
