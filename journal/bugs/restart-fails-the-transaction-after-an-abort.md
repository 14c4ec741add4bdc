# restart-fails-the-transaction-after-an-abort

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.4.0.

**How it showed.** A producer flushed and aborted. In its next transaction the leader stopped, a true retry got UNKNOWN_PRODUCER_ID, and the transaction had to be aborted. franz-go 1.18.1 met it in four of four stops, and librdkafka after a reset. Release 0.3.0 did not have it.

**The cause.** After an abort, [a retry waited for the batches behind it](retry-after-an-earlier-abort-is-refused.md) to come again, since those might be late writes. franz-go retries one batch at a time, and librdkafka's other partitions took the places in flight.

**The fix.** Late writes can only be a transaction's first batches in a log, and a producer that has given them up begins again at the first. So only retries that begin at the first batch are doubted. That needs no guess about the client.
If the first batch is among them, librdkafka is told twice to send them again before it is refused, which frees the places in flight.

**What lost.** To exempt franz-go, as Java is, needs it to take a new epoch after a write in doubt. By its source (1.22.5, `sink.go`) it does not: any answer to a retry lets an abort drop the batch and wind back, though the first attempt may still be under way.

**The tests.** The case of this name, `reset-fails-the-transaction-after-an-abort`, `reset-fails-the-first-writes-after-an-abort`, `librdkafka_is_asked_twice_more_for_the_rest_before_it_is_refused`, `retries_that_begin_behind_the_transactions_first_batch_are_confirmed_at_once` and `a_redone_first_batch_keeps_those_behind_it_in_doubt`.

**The rest** is [a fault that strikes the very first batch](first-retry-after-an-abort-is-refused.md).
