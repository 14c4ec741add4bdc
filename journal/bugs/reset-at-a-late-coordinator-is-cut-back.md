# reset-at-a-late-coordinator-is-cut-back

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes to share groups.

**How it showed.** `shoal group seek` confirmed offset 110. Once the coordinator had caught up, the group stood at 10, and a member got the 100 skipped records. Release 0.5.0 delivers them too, and shows a lag of 0 until then. It breaks P16 and Q20.

**The cause.** `Tenures::reset` stamps the progress with the partition's epoch in the coordinator's image, and AlterShareGroupOffsets waits for no read index. `fit_to_log` then takes all beyond the end of that epoch for records that the log has lost.

**The fix.** A reset waits at the gate for a read index, as a change for the controller does. So does a deletion of offsets, which asks the image whether dead letters are owed.

**The tests.** The case failed without the fix, and so did the script `a_reset_at_a_coordinator_that_lacks_the_newest_leader_is_not_cut_back`.

**The cost.** Both need a controller.
