# abort-of-librdkafka-stalls-the-next-transaction

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** With no fault, librdkafka aborted just after a write. Its next transaction stood for 10 s or until its time-out, and so did committed readers.

**The cause.** The abort drops a batch that is numbered and unsent. The gap was answered with an error that clients retry, though nothing could fill it.

**The fix.** A gap of librdkafka's gets UNKNOWN_PRODUCER_ID at once if its batch would begin the transaction after an abort, and its connection owes no earlier batch. The client then aborts, and takes a new epoch.
Other clients may still await an earlier batch from another leader.

**What failed.** With OUT_OF_ORDER_SEQUENCE_NUMBER at once, it stood for its whole time-out. It queues such a batch again after it has purged its queue.

**The tests.** The case of this name, and `reuse::a_gap_that_an_abort_has_left_is_told_at_once`.

**The cost.** That transaction still fails, and must be done again. To let the batch in would lose records if the missing one were of the same transaction.
