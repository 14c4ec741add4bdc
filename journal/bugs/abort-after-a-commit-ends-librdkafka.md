# abort-after-a-commit-ends-librdkafka

**Status:** limit. **Kind:** C.

**Feature:** transactions.

**What is left:** If a transaction's first request dies with its coordinator and the last transaction was committed, an abort of librdkafka fails with a fatal INVALID_TXN_STATE. Make a new producer. If a commit had failed just before, it may have taken effect.

**Met:** in one fault.

**Test:** `abort-after-a-commit-ends-librdkafka`.

**On Kafka:** `abort-after-a-commit-ends-librdkafka` ends the same.

**Two histories:** A commit is confirmed, the next transaction's first request is lost, and the client aborts. Or the commit's answer is lost, and the client aborts that transaction. The next coordinator sees a commit and then an abort in both, and must refuse in the second.

**Found by:** the fix of [abort-of-a-committed-transaction-succeeds](abort-of-a-committed-transaction-succeeds.md).

Release 0.4.0 let both aborts succeed, which was a wrong answer in the second history. The time since the commit does not tell them apart, since an outage may be of any length.
