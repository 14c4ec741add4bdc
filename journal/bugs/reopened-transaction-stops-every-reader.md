# reopened-transaction-stops-every-reader

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** A copy had compacted past a commit that a forced leader lacked, so the transaction was open again. Once that copy led, it refused every fetch until the transaction ended.

**The cause.** The copy's promise to be compacted reached past the transaction's first record. Readers wait for that promise, and no pass goes beyond an open transaction.

**The fix.** A leader's promise ends at its first open transaction, and reaches as far as before once that has ended. Tombstones age by the same promise, so none beyond it begins its life meanwhile. We did not lower the stored promise at the cut, since a forced leader is also bound by what others had promised.

**The tests.** The case `reopened-transaction-stops-every-reader`, which failed before.

**The cost.** None that a user meets.
