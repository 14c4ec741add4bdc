# unreadable-unused-block

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, by reading.

This was found by reading. A start reads every block of the write-ahead log, a megabyte at a time, so one bad sector anywhere in its files stopped the broker.

A read that fails is now tried again for only the blocks that are needed (`storage/src/journal/reader.rs`). Unreadable blocks behind a journal that ends as it should are
overwritten, so that they can never be replayed. The start is still refused if the block is in a frame, or is where the next frame would begin, or if the journal is damaged as well.
Such a block may hold acknowledged records, and the error may pass.

`a_block_of_the_wal_that_cannot_be_read_stops_a_start_only_if_it_may_hold_a_frame` (`storage/tests/store/starts.rs`) makes each block unreadable in turn, and fails without the fix.
It has not been tried on real processes.

An independent check broke the first version in two ways. A damaged frame with only unreadable ones behind it passed for a torn last write, so acknowledged frames were overwritten with no alarm. Any
unreadable block now stops a start whose last frame is not whole (`unreadable_blocks_behind_a_damaged_frame_are_not_overwritten`). And each start that was refused left the segments of its replay behind, so that
automatic restarts filled the disk. It now removes them (`a_start_that_is_refused_leaves_no_segments_behind`). Both tests failed before.

A second check, by reading only, found two limits. If the frame's *header* is zeroed too, and all of those frames are from the last second before a crash, they were still overwritten. That was a form of
[zeroed-journal](zeroed-journal.md), and is now so only where other copies hold those records. And a torn last frame beside one unused block that stays unreadable refuses every start.
