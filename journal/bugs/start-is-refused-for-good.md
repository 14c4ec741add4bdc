# start-is-refused-for-good

**Status:** partly fixed. **Kind:** C.

**Feature:** disks. **Title:** A broker with a damaged write-ahead log does not start on a full disk.

**What is left:** A broker whose write-ahead log is damaged does not start while its disk is full, or while a block that may hold records cannot be read.

**Met:** in rare faults.

**Test:** `a_start_on_a_full_disk_keeps_what_lies_behind_damage`.

**Found by:** an independent check of 0.3.0, by reading.

**How it showed.** A torn last frame, beside one unreadable block anywhere behind it, refused every start.

**The cause.** Any such block was taken for a possible later frame, which would show that the torn one had been synced.

**The fix.** Frames lie one behind the other, and each block names its frame's size. So only an unreadable block within the torn frame, or where the next would begin in any file, stops the start. After a known loss any still does.

**The tests.** `beside_a_torn_frame_an_unreadable_block_stops_a_start_only_where_the_next_would_begin`, and `an_unreadable_frame_behind_one_that_has_lost_its_last_block_is_not_overwritten`.

**The cost.** [The limit of a zeroed header](unreadable-unused-block.md) before unreadable frames now also holds if the frame before that one is damaged.

**A fix to try:** Keep the file by renaming it, and start as another disk. Its sound frames must first be in a checkpoint, which takes room too.
