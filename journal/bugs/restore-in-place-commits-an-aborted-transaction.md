# restore-in-place-commits-an-aborted-transaction

**Status:** open, no time. **Kind:** B.

**What is left:** Just after a restore in place, a producer's next commit can commit a transaction that it had aborted.

**Met:** in one fault.

**Test:** `restore-in-place-commits-an-aborted-transaction`.

**Found by:** an independent check of 0.3.0.

- `restore-in-place-commits-an-aborted-transaction`: M4, M8. A transaction is open during the backup, and is aborted. Its topic is deleted and restored, and its producer commits the next. The control waits 10 s. On 0.3.0 it says: "a reader of committed records gets ['aborted', 'next'] from t, and ['next'] from u"

**Cause.** `Permits::admit` in `api` takes the restored transaction for the producer's present one.

**Fix.** Abort what is open as part of the promotion, before any write is taken.

No fix has been tried.
