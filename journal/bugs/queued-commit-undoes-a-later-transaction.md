# queued-commit-undoes-a-later-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes for late offsets and late starts.

**How it showed.** In `queued-commit-undoes-a-later-transaction` and `queued-commit-undoes-later-offsets-of-an-open-transaction`, librdkafka commits n and n + 1 asynchronously, and 0.1 s later n + 2 in a transaction. The group ended at n + 1. No release failed these cases.

**The cause.** Pending offsets held the first plain commit for 500 ms. The second lay unread behind it, and was dated by when it went in.

**The fix.** A commit that goes on from pending offsets waits only for its probe. One that lay behind another request while a transaction's offsets came is refused if it would go back behind them.
The error is INVALID_REQUEST, since a client that retried by itself would undo the transaction after all.

**The tests.** Both cases, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**The cost.** Such a commit fails for all its partitions.
