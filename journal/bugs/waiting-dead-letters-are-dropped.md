# waiting-dead-letters-are-dropped

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** Ten jobs were rejected before their topic existed, and the leader restarted. No letter came, and a seek then dropped them. It breaks S4.

**The cause.** Only a member's fetch makes a queue, and `Tenures::reset` overwrites progress that has dead records.

**The fix.** While progress has dead records, the coordinator reminds the partition's leader every 2 s, and lets it open a tenure without members. A reset keeps the dead records before its offset.
One that goes back behind them is refused with NON_EMPTY_GROUP, and so is a deletion. See [the decision](../owed-letters.md).

**The tests.** On real processes, `waiting-dead-letters-are-dropped`. The script `letters_are_written_without_members_and_no_reset_or_deletion_drops_them` failed without the fix. In the seeds, some groups now lose all members for good, and their letters must still come.

**The cost.** Reminders need cluster version 13. Letters name their topic, so deleting the topic that the group reads still gives them up.
