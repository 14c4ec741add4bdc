# quiet-batches-pin-whole-frames

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** 120 quiet partitions each got a record of 16,400 bytes, while nine busy ones got 1 MB each. 30 s later each follower held 1,120 MB, and the leader 114.

**The cause.** A follower's batch of 16 KiB or more shared the memory of its replication frame, of 8 MB or so. A log's tail counts only the batch, and short tails stay for any time.

**The fix** (`replication/src/link/frames.rs`). A batch is copied unless it is a quarter of its frame, and 64 KiB.

**The tests.** The case of this name, and `only_a_batch_that_is_much_of_its_frame_keeps_that_alive`.

**The cost.** A busy follower copies most large batches once more. We did not measure that.
