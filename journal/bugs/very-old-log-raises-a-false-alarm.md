# very-old-log-raises-a-false-alarm

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0, among [other false alarms](other-false-alarms.md).

**How it showed.** A follower returned after 1,100 leaders and a take-over that had lost nothing. It set aside 100 records that DeleteRecords had removed, and raised a loss alarm. After 100 leaders it raised none, nor after 1,100 without the take-over.

**Cause:** A leader [remembered 1,000 reigns](../histories.md) whose records are deleted. For an older log only the metadata can say that nothing was lost, and after a take-over it cannot.

The case at first held in one run of two, probably because the leader's restart had brought the reigns back. It now deletes once more after that restart, and failed in five runs of five.

**What would not do,** by reasoning only. To excuse records below the partition's floor would hide real losses: the forgotten decisions may include an override, after which those offsets were given to other records, and only those were deleted.
The leader's state is the same either way. To remember more reigns only moves the limit.

To keep only the reign in which each absent replica left would give histories gaps, which their stored form cannot express.

**The fix.** A log [forgets no reign while any broker is away, or any copy is yet to be compared](../deletions-kept-twice.md).

**The tests.** The case, and `a_log_that_has_missed_a_take_over_and_1100_deleted_epoch_entries_raises_no_alarm`.

**The cost.** About 20 bytes of each checkpoint for each election meanwhile.
