# slow-transaction-of-kafkajs-never-commits

**Status:** open. **Kind:** E.

**Feature:** transactions. **Title:** After one abort, KafkaJS can never commit a transaction that pauses for two minutes.

**What is left:** With no fault, if KafkaJS has aborted a transaction and the next leaves a leader without a write for two minutes, its next write there gets UNKNOWN_PRODUCER_ID. So does every repeat of that transaction. Make the producer anew.

**Met:** in one fault.

**Test:** `slow-transaction-of-kafkajs-never-commits`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** KafkaJS has a `transactionTimeout` of ten minutes, and aborts one transaction. In the next it sends, waits for 125 s, and sends again, which fails. It aborts and does the work again, with the same end.
If the first transaction was committed all is well, and so it is on 0.5.0. That breaks P59. The guide foresees this error only for a client that connects anew, and this one keeps its connection.

**The cause.** The gateway ends a tunnel that has been unused for half of `IDLE_TIMEOUT` (`api/src/gateway/callers.rs`). The next write comes through a new tunnel, which the leader takes for a new connection of the client. `Writers::guard` (`partitions/src/transactions/writers.rs`) watches the transaction that follows an abort, and answers `MAY_FOLLOW_ABORTED`.
KafkaJS takes no new epoch, so the abort that this forces puts the next transaction under the same watch. By reading, any other end of a tunnel amid such a transaction does the same once.

**A fix to try.** Let the watch go by when the client's own connection opened, which all of its tunnels share.
