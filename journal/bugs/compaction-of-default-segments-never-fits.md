# compaction-of-default-segments-never-fits

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of an earlier fix, before its release.

**How it showed.** In `compaction-of-default-segments-never-fits` a log's one segment is larger than the free room. A deleted value stayed, and the status said Healthy.

**The cause.** [A part of a pass](compaction-never-fits.md) ends only between segments, and only the broker's log told of the pause.

**The fix.** From cluster version 11 the status is Degraded and names the partition. The pass goes on once there is room.

**The tests.** The case, and `a_pass_without_room_for_one_segment_pauses_until_there_is_more`.

**The cost.** Compaction still needs the room for one segment's copy.
