# deleted-topic-keeps-its-room-behind-one-small-segment

**Status:** open, no time. **Kind:** E.

**Feature:** disks. **Title:** A deleted topic keeps its room behind one small segment.

**What is left:** On a full disk, a deleted topic of medium batches keeps its room if another topic's batches lie among them.

**Met:** in overload.

**Test:** `deleted-topic-keeps-its-room-behind-one-small-segment`.

**Found by:** an independent check of 0.5.0.

**How it showed.** After 592 MB were deleted, the disk took 15 MB and was full again. It breaks P47.

**The cause,** by reading. `make_holes` joins extents only within one segment.

**A fix to try.** Punch out all that no live pointer covers.
