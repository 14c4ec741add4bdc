# librdkafkas-aborted-write-joins-the-next-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** A producer could not reach a leader for 5 s, and aborted. TCP delivered that write during the next transaction, and a committed reader got it.

**The cause.** The late batch had the sequence of the producer's last, and other records. The fix of [other-contents-pass-for-a-retry](other-contents-pass-for-a-retry.md) stored such a batch.

**The fix.** By [the table of batches](../batch-table.md), an open transaction takes no other records under a used sequence. And a leader closes a connection that brings a write of the explicit flow after its producer has written over a newer one.
If the late batch comes first, the producer's own is refused, and both are aborted.

**The tests.** `markers/reuse.rs` among the API's tests, the seeds, and the case of this name, which now also demands that the next transaction commits.

**The cost.** One reconnection, if a leadership comes back to a running broker amid a transaction of the explicit flow.
