# share-group-locks-compacted-offsets

**Status:** fixed. **Kind:** E.

**Found by:** [an independent check of share groups](../check-of-share-groups.md).

A leader locked a batch's offsets whether they had records or not, and the limit of locks could leave an answer without any record. librdkafka acknowledges nothing of such an answer.
So its group stood until the locks had run out five times, and got dead letters for records that did not exist. Kafka 4.4 served the same member at once.
A leader now passes those offsets, for which it must read through a thinned batch at each taking.

The case `share-group-locks-compacted-offsets` shows it, and failed without the fix.
