# share-group-locks-compacted-offsets

**Status:** open, no time. **Kind:** E.

**What is left:** A share group of librdkafka stands for 150 s at each 2,000 offsets in a row that compaction has removed from one batch, and writes dead letters for them. Java and franz-go pass them.

**Met:** in one fault.

**Test:** `share-group-locks-compacted-offsets`.

**Found by:** [an independent check of share groups](../check-of-share-groups.md).

A leader locks a batch's offsets whether they have records or not, and the limit of locks may leave an answer without any record. librdkafka acknowledges nothing of such an answer,
so its locks run out until the delivery limit. Kafka 4.4 served the same member at once. The leader should pass the offsets that have no record.
