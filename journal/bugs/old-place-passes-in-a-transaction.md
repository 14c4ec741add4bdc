# old-place-passes-in-a-transaction

**Status:** fixed. **Kind:** A.

**Found by:** reasoning, while [its sibling](restore-in-place-keeps-a-commit-past-the-end.md) was fixed.

**How it showed.** A topic was restored to 100 records. A worker that had kept running committed its old place of 150 in a transaction, so its group would have missed the next 50 records.

**The cause.** Only plain commits were [compared with the log's end](restore-in-place-keeps-a-commit-past-the-end.md).

**The fix.** The permit for a transaction's offsets waits for the same question. To the guards against late offsets that is only a slow permit.

**The tests.** The case.

**The cost.** As for plain commits.
