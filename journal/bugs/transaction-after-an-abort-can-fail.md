# transaction-after-an-abort-can-fail

**Status:** client's fault. **Kind:** C.

**Feature:** transactions.

**What is left:** If librdkafka aborts while it has records unsent, its next transaction can fail, and must be aborted and done again.

**Met:** in one fault.

**Test:** `transaction-after-an-abort-can-fail`.

**On Kafka:** `transaction-after-an-abort-can-fail` fails there too.

**Remedy:** Flush before each abort.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal. It is the rest of [abort-of-librdkafka-stalls-the-next-transaction](abort-of-librdkafka-stalls-the-next-transaction.md).

**How it showed.** No fault is needed. The first failure came after 37 to 60 aborts in three runs, and on Kafka 4.4 after 64 and 66. With a flush none came in 90 s. Kafka also ends such a producer for good at some aborts, which Shoal does not.

**The cause.** The abort drops a batch that is numbered and unsent, and the client keeps its epoch. So the next transaction's first batch truly follows a gap.

**Why it is not let in.** Nothing in it says whether the missing batch was of the aborted transaction or of its own. In the second case librdkafka would take this success for that of both, and commit without those records.
To have it sent again first, as a forgotten producer must, needs a retriable refusal, and [an abort hangs](abort-of-librdkafka-hangs-after-a-reset.md) while a batch awaits its retry.
