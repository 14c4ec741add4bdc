# renamed-sarama-passes-for-kafkajs

**Status:** open, no time. **Kind:** B.

**Feature:** transactions. **Title:** An aborted write of an older Sarama can still be committed.

**What is left:** Sarama without its handshake, with a client id and a `Producer.Timeout` of its own, passes for KafkaJS. Its late write can then join its next transaction. Keep one of the two defaults, or use Sarama 1.62.

**Met:** in one fault.

**Test:** `a_write_with_the_bytes_of_kafkajs_must_come_again_too`.

**Found by:** the fix of [saramas-aborted-write-is-committed](saramas-aborted-write-is-committed.md). It was not shown on real processes.

**The cause.** KafkaJS is not asked to repeat its first write after an abort, since [its retry can leave records out](kafkajs-skips-records.md). Nothing else in the request tells the two clients apart.

**A fix to try.** Ask KafkaJS too, once its retries are safe.
