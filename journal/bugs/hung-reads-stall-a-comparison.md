# hung-reads-stall-a-comparison

**Status:** fixed. **Kind:** C.

**Found by:** reading [the comparison of logs](../histories.md#comparing-on-a-disk-whose-reads-hang).

**How it showed.** The follower of two copies restarted amid a write, and its disk's reads then hung. At 6 of 12 moments the partition took no more writes.

**The cause.** It could not show its leader that it had that write. A log kept the fingerprints of the uncommitted batches that it evicted, but only in memory.

**The fix.** From cluster version 11 the checkpoint has the fingerprints of the uncommitted batches that are in segments.

Reading those batches at the start would only hang there, and the comparison cannot be skipped, since it is the only guard against a reverted machine.

**The test.** `stalls::so_does_one_that_has_restarted_since`.

**The cost.** At most 30 bytes of checkpoint for each such batch.

[A like stall](hung-follower-beside-a-restarted-leader.md) has another cause.
