# new-coordinator-calls-an-open-transaction-committed

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `new-coordinator-calls-an-open-transaction-committed` and `open-transaction-is-described-as-committed` a coordinator is stopped just after Java has begun a transaction. For 4 s its successor says `CompleteCommit`.

**The cause.** A transaction of the implicit flow may begin without a write, and any may add usual partitions without one. Descriptions went by the record alone.

**The fix.** A new coordinator asks the leaders of the usual partitions (`crates/api/src/transactions/queries.rs`). A leader says no only once its metadata has that coordinator, and it awaits no permit for the producer.
Until all have answered, or one has said yes, the id's description and a stock client's list get COORDINATOR_LOAD_IN_PROGRESS, and `shoal transaction list` says that it is incomplete.
The question needs cluster version 11. Before that, every beginning is written down.

**The tests.** The cases, and `crates/api/tests/api/transaction_coordinator/failovers.rs`. `a_transaction_that_no_coordinator_has_on_record_still_times_out` had demanded the wrong answer, and now demands `Ongoing`.

**The cost.** Two messages for each usual partition after a move. The refusals last for as long as such a partition has no leader. Before version 11 the implicit flow waits for a third synced write.
A transaction that a coordinator of 0.3.0 has begun is described as before.

**Options that lost, on reasoning.** To write every beginning for good would slow each transaction for the sake of a rare question. To wait until the leaders would have asked takes 10 s, and proves nothing.
To say `Ongoing` while unsure is as wrong for an idle producer, which an operator would then fence.
