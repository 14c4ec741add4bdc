# kafkas-older-markers-are-tied-by-clocks

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A forced promotion can tear a transaction that a producer without an epoch for each made at Kafka, if its markers' times lie further apart than that producer's transactions do.

**Met:** in rare faults.

**Found by:** reasoning, while [a standby's transactions](../whole-transactions.md#a-forced-promotion) were made whole.

Such logs do not say which markers are of one transaction. No marker is copied before all its records have been read, so the mirror must also die between the markers that it has wrongly parted. Kafka's `__transaction_state` would tell, but needs another right and is compacted.
