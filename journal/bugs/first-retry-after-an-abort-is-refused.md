# first-retry-after-an-abort-is-refused

**Status:** limit. **Kind:** C.

**Feature:** transactions.

**What is left:** In the explicit flow, if answers are lost from the very first batch of a transaction that follows an abort, a client that retries one batch at a time gets UNKNOWN_PRODUCER_ID, as franz-go 1.18 can. Abort, and do the work again.

**Met:** in one fault.

**Test:** `a_redone_write_does_not_vouch_for_a_late_one_behind_its_twin`.

**Two histories:** Two batches of a transaction are stored, their answers are lost, and the client retries the first. Or both are late writes of the aborted transaction, and the client redoes only the first. The bytes are the same, and to confirm the second history would commit an aborted record.

**Found by:** the fix of [restart-fails-the-transaction-after-an-abort](restart-fails-the-transaction-after-an-abort.md).

Kafka confirms both, by its rule for sequences. That was not run. librdkafka meets this only if its other partitions keep it from sending the rest three times in a row.
