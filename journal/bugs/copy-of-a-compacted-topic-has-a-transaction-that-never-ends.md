# copy-of-a-compacted-topic-has-a-transaction-that-never-ends

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `copy-of-a-compacted-topic-has-a-transaction-that-never-ends`: M1, N82. 400 transactional ids have written to a compacted topic before the mirror starts. The control has 200. On 0.3.0 it says: "a reader of committed records gets 20 of 402 keys from the copy, and promote says: error: nothing was promoted: in t-0, the transaction at offset 60 is open only in the copy; delete the copy, and mirror the topic again"

**The cause.** An emptied batch outlasted its marker, and opened a transaction in the copy.

**The fix.** A copy clears the transactional flag of a batch without records. That mends old backups too, as they are restored. A rule in the log would have made replicas of two releases disagree.

**The tests.** The case, and `crates/mirror/src/flow/tests/overtaken.rs`.
