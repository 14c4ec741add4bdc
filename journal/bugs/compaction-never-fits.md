# compaction-never-fits

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `compaction-never-fits` a compacted log of 150 MB lay on a disk of 300 MB. The broker wrote 3.9 GB in 40 s, served deleted values, and said Healthy.

**The cause.** A pass swapped in its copies only at its end. It was given up when room ran out, and began again a second later.

**The fix.** Where room is short, a pass swaps in what it has copied, has a checkpoint free the old segments, and goes on. Their batches in shared files are punched out. To end the pass there and plan a new one would be simpler, but in a busy log each would spend its room on the same first segments.

A pass that lacks the room for even one segment's copy pauses for a second for each megabyte that it wrote in vain, or until there is more room. From cluster version 11 the status is then Degraded, and names it.

**The tests.** The case, `a_log_that_is_larger_than_the_free_room_is_compacted_in_parts_between_which_the_power_may_fail` and `a_pass_without_room_for_one_segment_pauses_until_there_is_more`.

**The cost.** A checkpoint for each part.
