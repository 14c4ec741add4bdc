# deleted-segments-wait-for-a-checkpoint-without-room

**Status:** open, no time. **Kind:** C.

**Feature:** disks. **Title:** On a full disk, deleting a topic can free nothing.

**What is left:** If another program fills the disk just after tens of thousands of partitions got their first record, deleting a topic frees nothing. Free other room.

**Met:** in rare faults.

**Test:** `deleted-segments-wait-for-a-checkpoint-without-room`, `stuck-store-frees-nothing-in-shared-files`.

**Found by:** an independent check of 0.5.0.

**How it showed.** No write was taken 70 s and a restart after 200 MB were deleted. It breaks P47, P46.

**The cause,** by reading. `room_needed` does not count a block for each new segment, so the checkpoint is stuck, and freeing waits for it.

**A fix to try.** Never let freeing wait for a step that needs room.
