# restore-in-place-commits-an-aborted-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `restore-in-place-commits-an-aborted-transaction`: M4, M8. A transaction is open during the backup, and is aborted. Its topic is deleted and restored, and its producer commits the next. The control waits 10 s. On 0.3.0 it says: "a reader of committed records gets ['aborted', 'next'] from t, and ['next'] from u"

**The cause.** The leader took the restored transaction for its producer's present one, until a review aborted it seconds later.

**The fix.** Before a producer's batch or marker enters a promoted topic, the leader aborts what that producer has open from before the promotion.

**The tests.** The case.
