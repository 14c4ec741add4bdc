# deleted-key-stays-in-a-huge-mirrored-batch

**Status:** open, no time. **Kind:** B.

**What is left:** A deleted key keeps its value in a mirrored batch that inflates beyond 64 MiB.

**Met:** in rare faults.

**Test:** `deleted-key-stays-in-a-huge-mirrored-batch`.

**Found by:** an independent check of 0.3.0.

- `deleted-key-stays-in-a-huge-mirrored-batch`: P53, P50. Kafka has a batch that inflates to 70 MB. It is mirrored and promoted by force, and one of its keys is deleted. The control's has 50 MB. On 0.3.0 it says: "the tombstone is gone, and the deleted key has its value: Healthy. Every partition takes writes, and has all its copies."

**Cause, and a fix to try:** `sift` in `storage/src/compaction/mod.rs`. Refuse the batch, or purge nothing behind it.

No fix has been tried.
