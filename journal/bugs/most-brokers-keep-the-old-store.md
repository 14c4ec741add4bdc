# most-brokers-keep-the-old-store

**Status:** partly fixed. **Kind:** A.

**What is left:** After a store has been copied, brokers that start with the old URL still upload there if none with the new URL is up yet, or if the cluster is below version 11. Those records go with the old store, if that is removed although the status calls them missing.

**Met:** in rare faults.

**Test:** `most-brokers-keep-the-old-store`.

**Found by:** a review of the fix for [one-broker-keeps-the-old-store](one-broker-keeps-the-old-store.md).

**How it showed.** Two brokers of three upload to the old store. Once the URLs were corrected the status said Healthy, until a reader or the scrub came there.

**The cause.** Cards show that the running brokers share a store, and not that it is the one which the operator means to keep. Nothing that those two can see differs from a plain restart without the third.

**The fix.** A run that begins to lead looks for the partition's newest object, unless it has seen that being recorded. So the status names the lack at once, while the old store can still be copied again.

**The tests.** `stale-copy-of-the-store-is-called-healthy`.

**The cost.** One more listing for each such partition.
