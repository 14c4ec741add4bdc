# slow-transaction-of-kafkajs-never-commits

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** KafkaJS has a `transactionTimeout` of ten minutes, and aborts one transaction. In the next it sends, waits for 125 s, and sends again, which fails. It aborts and does the work again, with the same end.
If the first transaction was committed all is well, and so it is on 0.5.0. That breaks P59. The guide foresees this error only for a client that connects anew, and this one keeps its connection.

**The cause.** The gateway ends a tunnel that has been unused for half of `IDLE_TIMEOUT` (`api/src/gateway/callers.rs`). The next write comes through a new tunnel, which the leader takes for a new connection of the client. `Writers::guard` (`partitions/src/transactions/writers.rs`) watches the transaction that follows an abort, and answers `MAY_FOLLOW_ABORTED`.
KafkaJS takes no new epoch, so the abort that this forces puts the next transaction under the same watch. By reading, any other end of a tunnel amid such a transaction does the same once.

**The fix.** A tunnel that has had a transaction's write may be idle for 16 minutes, which is longer than a transaction may last by default.

**What lost,** on reading. To let the watch go by the client's own connection would let a late write through, where the gateway has ended its tunnel with that write in doubt.

**The tests.** The case, and `a_watched_producer_goes_on_at_its_gateway_after_a_long_pause`.

**The cost.** A leader keeps such a tunnel of a dead gateway for 32 minutes.
