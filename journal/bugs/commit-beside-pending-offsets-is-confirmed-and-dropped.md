# commit-beside-pending-offsets-is-confirmed-and-dropped

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes for late offsets and late starts.

**How it showed.** In `commit-beside-pending-offsets-is-confirmed-and-dropped` a transaction holds offset n, its member commits n + 1 plainly, and the transaction commits. The group kept n, 10 times of 10.
In `commit-after-one-transaction-is-dropped` 14 of 238 commits were lost. No release had this.

**The cause.** The new fence of pending offsets held the plain commit for 500 ms. That made [an older race](commit-after-a-transaction-is-confirmed-and-dropped.md) certain.

**The fix.** That of the race.

**The tests.** Both cases, and `crates/api/tests/api/transaction_coordinator/late.rs`.
