# kafkas-older-markers-are-tied-by-clocks

**Status:** open, no time. **Kind:** B.

**What is left:** A forced promotion can tear a transaction that a producer without an epoch for each made at Kafka, if its markers' times lie further apart than that producer's transactions do.

**Met:** in rare faults.

**Test:** `kafkas-older-markers-are-tied-by-clocks`.

**Found by:** reasoning, while [a standby's transactions](../whole-transactions.md#a-forced-promotion) were made whole.

**How it showed.** The clocks of two Kafka brokers were 5 s apart, and librdkafka committed to a topic on each, once a second. The mirror was killed amid its writes. The standby had three transactions in one topic and two in the other, and the forced promotion ended with 0. With equal clocks it had as many in both.

Such logs do not say which markers are of one transaction. No marker is copied before all its records have been read, so the mirror must also die between the markers that it has wrongly parted. Kafka's `__transaction_state` would tell, but needs another right and is compacted.
