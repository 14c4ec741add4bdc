# abort-of-librdkafka-hangs-after-a-reset

**Status:** client's fault. **Kind:** C.

**Feature:** transactions.

**What is left:** An abort of librdkafka hangs if a write is under way and its connection is then reset. Committed readers wait with it, at most until the transaction times out.

**Met:** in one fault.

**Test:** `abort-of-librdkafka-hangs-after-a-reset`.

**On Kafka:** `abort-of-librdkafka-hangs-after-a-reset` hangs there too.

**Remedy:** Flush before each abort.

**Found by:** an independent check.

**How it showed.** `abort_transaction` of librdkafka 2.16.2 had not ended after 25 s. Under random faults three of four producers stood in an abort for 41 to 60 s or more, one until its transaction timed out. With a flush before the abort, the same reset does no harm.

**The cause,** from the client's debug log. It keeps the batch whose request failed, and connects again. It sends no batch once an abort has begun, and yet sends no EndTxn until every batch has an outcome.

## Why no broker can help

The case failed with 0.3.0 and with Kafka 4.4 as well, in one run each. Nothing was built, for these reasons:

| A broker could | But |
|---|---|
| Answer or refuse the write | Its connection is gone, and it is never sent again. |
| Close the new connection | The client waits for its own queue, and has connected anew once in vain. |
| Abort early, for the readers' sake | No request tells of the abort. A producer that has lost a connection and is still at work looks the same. |
