# backup-fails-if-a-topic-is-deleted

**Status:** open, no time. **Kind:** E.

**What is left:** A backup fails if any topic is deleted while it is read.

**Met:** in one fault.

**Test:** `backup-fails-if-a-topic-is-deleted`.

**Found by:** an independent check of 0.3.0.

- `backup-fails-if-a-topic-is-deleted`: M4. A topic is deleted while a backup of the running cluster is under way. On 0.3.0 it says: "error: no backup was made: cannot copy u-0: at this cluster, the broker answered UnknownTopicOrPartition"

**Cause.** `copy_to_a_cut` follows the catalog only between copies. **Fix.** Drop a partition whose topic is gone.

No fix has been tried.
