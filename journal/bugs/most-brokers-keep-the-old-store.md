# most-brokers-keep-the-old-store

**Status:** open, not reproduced. **Kind:** A.

**What is left:** After a store has been copied, brokers that start with the old URL still upload there if none with the new URL is up yet, or if the cluster is below version 11. Those records go with the old store.

**Met:** in rare faults.

**Found by:** a review of the fix for [one-broker-keeps-the-old-store](one-broker-keeps-the-old-store.md).

Cards show that the running brokers share a store, and not that it is the one which the operator means to keep. Once the URLs are corrected, a reader or the scrub names the missing offsets.
