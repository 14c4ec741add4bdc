# held-commit-drops-a-later-transactions-offsets

**Status:** fixed. **Kind:** B.

**Found by:** a second independent check of 0.3.0.

**How it showed.** In `held-commit-drops-a-later-transactions-offsets`, with no fault, librdkafka commits offset n asynchronously, and 15 ms later n + 1 in a transaction. The group had n, in 3 of 3 rounds.

**The cause.** The plain commit waited for its probe, and the transaction's offsets passed it. Once decided, it erased all pending offsets of its partitions.

**The fix.** It erases only those that arrived before it (`Pending::drop_earlier`). That came with [the fences of pending offsets](late-offsets-undo-later-ones-of-their-transaction.md).

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`, in which the marker comes before and after the plain commit is decided.

**The cost.** None.
