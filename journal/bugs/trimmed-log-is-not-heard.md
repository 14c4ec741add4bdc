# trimmed-log-is-not-heard

**Status:** fixed. **Kind:** A.

**Found by:** reading, while tracing seed 160029478 at `2daa71c8`.

**How it showed.** A tiered partition moved, and then every broker's metadata was put back to before that. Its old replicas elected one of themselves, although a third, which was out of sync by that metadata, had committed more.
Those records had been uploaded and trimmed. They were no longer served, and the file that was set aside for them was empty. An alarm was raised.

**The cause.** An election took no notice of the high watermark of an empty log, since its records had been deleted. With tiering they may only have been trimmed.

**The fix.** In a tiered topic that high watermark counts if it lies beyond the uploads on record. The partition then waits, as any other would, and an override gives it to the trimmed log, whose leader finds the objects again.
The script is `tiers::a_trimmed_log_speaks_for_the_uploads_that_old_metadata_does_not_know`.

**What it does not cover** is the seed itself. There the partition had moved to other brokers altogether, so the old metadata gave the election no reason to wait for them. To the old replicas that history is the same as a plain blackout.
Only waiting for every broker of the cluster could tell the two apart. Without tiering, such records are set aside with an alarm. With it, the alarm is raised, and they stay in the object store.
They have since come to be [set aside there](../objects-set-aside.md).

## Two more, from seeds that only have disasters

Such seeds are few, so we ran a simulator that skips the storm, and always has a store and a disaster. Within 2,000 of those it found two more. Each script was seen to fail without its fix.

**A wholly trimmed log was dropped without an alarm.** It was the history above, but the unknown replicas had no local record left. A log counted as lost only what it still held. It now leaves an empty file, which raises the alarm,
if its leader is known to lack records that it has trimmed. The script is `tiers::a_trimmed_log_of_a_replica_that_old_metadata_never_knew_raises_an_alarm`.
Its first form raised false alarms, in seeds 180000589 and 180006613 at `85e01652`. A full follower deletes as far as its leader before it is compared, and a stale tail then looks trimmed. We first guessed at floors, and two scripts for that passed without the fix.
A replica on record is now spared the alarm if the uploads on record explain its start (`tiers::a_deposed_leader_whose_uncommitted_tail_is_trimmed_raises_no_alarm`).
So it raises none if it is made a replica again, and stays away until the new history has been uploaded past its log. The leader [has then raised one](../objects-set-aside.md).

**An object that was found again cost the records behind it.** The leader took it up only as far as its local start, but recorded the reign of the object's last record for that offset. It then saw another reign there in its own log,
took itself for reverted, and exited. Its successors set 32 committed records aside for the same reason. The reign now comes from the log. The model keeps no reign in its tier, so it could not show this.
The script is `tiers::an_object_that_is_found_again_in_part_costs_no_local_record`.
