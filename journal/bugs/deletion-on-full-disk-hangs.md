# deletion-on-full-disk-hangs

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the core.

**How it showed.** A topic with segments of 1 KB had used up the 65,536 inodes of its disk. When it was deleted, the broker answered nobody for 13 to 17 s.

**The cause.** While background work waits for room, all garbage is handed to it at once. For each segment it passed over all its steps, in order to drop the writes to that segment, and each removal added a step.
So one turn of the data thread took time by the square of the segments.

**The fix.** The segments are handed in together, and one pass drops the writes to all of them (`storage/src/background.rs`).

**The test.** The case `deletion-on-full-disk-hangs`. CI runs `room::removing_a_log_of_many_segments_from_a_disk_that_takes_no_writes_holds_up_no_turn`, which allows 2 s of
CPU time. It takes 0.07 s, and was seen to fail with one pass for each segment.

**The cost.** None.
