# unopenable-segment-counts-as-full

**Status:** open, no time. **Kind:** E.

**What is left:** If the segment that a log is writing can no longer be opened, as when its inode is corrupt, the broker counts as full while that lasts, however much room it has. The status blames the space, and only the broker's own log names the error. `mending::a_segment_that_cannot_be_opened_does_not_make_the_disk_full` is expected to fail.

**Found by:** an independent check, as a lead that a unit test then confirmed.

**How it showed.** Every opening of a log's segments failed with EUCLEAN, and more was written. Ten minutes later the store, on a disk without a limit, still said that it was full. What a restart does then was not tried.

**The cause.** Background work takes any error of opening for one that passes, as a lack of descriptors does, and tries again for ever (`storage/src/segment/mod.rs`, `storage/src/background.rs`). All other flushes and checkpoints wait behind it, and a store whose work is stuck counts as full.

**No fix was tried.** The batches would have to go to a new segment, and the old one count as damage. Skipping the step would not do, since a checkpoint would then free the journal that has their only copy on this disk.
