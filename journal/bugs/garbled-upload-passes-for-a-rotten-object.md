# garbled-upload-passes-for-a-rotten-object

**Status:** open, tried. **Kind:** B.

**Feature:** tiering. **Title:** A garbled upload of expired records stops readers.

**What is left:** Readers stop at a corrupt object, with an alarm, although its records had expired. That takes a newly tiered topic whose leader has missed a deletion, a garbled first upload, and a blackout before it is made again. DeleteRecords ends it.

**Met:** in rare faults.

**Two histories:** In one, an upload is garbled, the power fails, and a replica then shows that those records were deleted before tiering. In the other the upload is sound, the logs are trimmed, the object rots, and the metadata goes back to before the topic was tiered. In both the logs begin behind a corrupt object that is not on record, and in the second it is the only copy.

**Test:** `after_a_blackout_a_corrupt_object_is_kept_and_stops_readers_only_if_its_records_count`.

**Found by:** [the model of tiers](../tiered-storage.md#what-the-model-found), as the rest of [other-false-alarms](other-false-alarms.md).

The object is kept in both. The leader does not try to tell the rollbacks that forget the tiering from those that forget only the upload, and the test plays one of the latter.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Let the leader tell the two histories apart by what it has deleted.

**What was tried.** The commit "Try telling a garbled upload by the log's start" passes over a corrupt object that the metadata has announced, if the leader's log still begins where it did when the topic was tiered. The test still fails.
The leader has taken its start from a follower after the tiering, and a session does not say whether that follower has deleted or trimmed. The announcement alone would pass the test, but not a rollback to between an announcement and its upload, where the rotten object would be dropped without an alarm.

**A fix to try.** Let a follower say in its session that it is newly tiered, and the leader log that with the start that it takes over.
