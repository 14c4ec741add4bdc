# deleted-topic-keeps-its-room-behind-one-small-segment

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0.

**How it showed.** After 592 MB in batches of 3.5 KB were deleted, the disk took 15 MB and was full again. It breaks P47.

**The cause.** Extents were joined only within one segment, so neighbours of the same deleted topic never made a whole block.

**The fix.** The segments that a decider removes together are taken together, one shared file at a time (`storage/src/segment/holes.rs`).

**What lost,** on reading. To punch out all that no live pointer covers. That frees more, but needs every decider's pointers at one moment, and one that is overlooked or unreadable costs a record. A dead pointer that is overlooked costs only room.

**The tests.** The case, and `removed_logs_whose_batches_are_smaller_than_a_block_give_back_their_room`.

**The cost.** None that we know of. Small batches still free little where they alternate with a living topic's.
