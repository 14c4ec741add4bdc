# late-offsets-undo-later-ones-of-their-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** Java gave a request up and repeated it, and the first try arrived later. In `late-offsets-undo-later-ones-of-their-transaction` it replaced later offsets of its transaction.
In `late-plain-commit-drops-a-transactions-offsets` it was a plain commit, and dropped them. The records counted, and an input was billed twice.

**The cause.** The implicit flow skipped the rule about connections, though an epoch does not order the requests of one transaction. And pending offsets had no fence.

**The fix.** Both flows have that rule. Pending offsets fence plain commits and deletions. A commit leaves those alone that have overtaken it.

**The tests.** Both cases, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**The cost.** A plain commit that goes back behind pending offsets may wait 500 ms for its client.
