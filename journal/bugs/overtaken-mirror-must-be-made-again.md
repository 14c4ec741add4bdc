# overtaken-mirror-must-be-made-again

**Status:** fixed. **Kind:** B.

**Found by:** reading, while [overtaken copies](../overtaken-copies.md) were fixed.

**How it showed.** A mirror was away for longer than `delete.retention.ms`, and its copy kept a deleted key until the topic was copied again. At a standby of version 10 the forced promotion then ended with 0.

**The cause.** The source's compaction had removed the tombstone before it was copied.

**The fix.** Before it passes a gap, the mirror compares the keys, and [makes up the missed tombstones](../holes-and-gaps.md#tombstones-for-a-gap). It refuses a standby below cluster version 12.
The later comparison stays. It finds the keys that a mirror of 0.4.0 or earlier has left, and the status and both promotions then tell.

**The tests.** The case and `overtaken-mirror-of-kafka-deletes-its-keys` failed before. `a_copy_ends_with_the_keys_of_its_source_and_never_deletes_one_that_was_not` tries seeds.
