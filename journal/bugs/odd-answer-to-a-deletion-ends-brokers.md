# odd-answer-to-a-deletion-ends-brokers

**Status:** open, no time. **Kind:** C.

**What is left:** A broker aborts if the store reports an error for a key that it did not ask to delete.

**Met:** in rare faults.

**Test:** `odd-answer-to-a-deletion-ends-brokers`.

**Found by:** an independent check of 0.3.0.

- `odd-answer-to-a-deletion-ends-brokers`: The store's answer to DeleteObjects has an error with an empty key. On 0.3.0 it says: "brokers [1] have ended with a panic"

- **Cause.** `bulk_delete_request` in `object_store` unwraps the key's position, and any panic ends the process.
- **Fix.** Let a panic in a call to the store be that call's error.

No fix has been tried.
