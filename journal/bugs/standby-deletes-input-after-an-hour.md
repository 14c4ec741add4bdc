# standby-deletes-input-after-an-hour

**Status:** fixed. **Kind:** A.

**Found by:** reasoning, while [its sibling](standby-deletes-input-whose-output-it-lacks.md) was fixed.

**How it showed.** It was never run for an hour on real processes. With a partition that was not copied for so long, the standby would have deleted input whose output it lacked.

**The cause.** A deletion waited for an hour at most, to spare the standby's disks.

**The fix.** [One rule for all copies](../copies-and-deletions.md), without a timer.

**The tests.** `neither_time_nor_a_hole_makes_a_flow_delete`, which lets 70 minutes pass.

**The cost.** While any partition or topic is not copied, nothing expires at the standby, and its disks may fill. The mirror warns from 30 s on.
