# reset-at-a-late-coordinator-is-cut-back

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** A share group's confirmed reset is cut back if its coordinator has not heard of a new leader.

**What is left:** If a share group is reset while its coordinator's metadata lacks a change of leader, the group is later set back to that leader's first record, and gets records that it was told to skip. Look at `shoal group describe` after a reset amid a fault.

**Met:** in one fault.

**Test:** `reset-at-a-late-coordinator-is-cut-back` is expected to fail.

**Found by:** an independent check of the fixes to share groups.

**How it showed.** `shoal group seek` confirmed offset 110. Once the coordinator had caught up, the group stood at 10, and a member got the 100 skipped records. Release 0.5.0 delivers them too, and shows a lag of 0 until then. It breaks P16 and Q20.

**The cause.** `Tenures::reset` stamps the progress with the partition's epoch in the coordinator's image, and AlterShareGroupOffsets waits for no read index. `fit_to_log` then takes all beyond the end of that epoch for records that the log has lost.
