# late-garbled-upload-hides-its-sound-twin

**Status:** open, no time. **Kind:** B.

**What is left:** Readers of a newly tiered topic can stop at a corrupt object, with an alarm, although a sound one holds the same records and they had expired. That takes a leader that has missed a deletion, an upload that goes unanswered, and a garbled retry that lands just after the deletion. DeleteRecords ends it.

**Met:** in rare faults.

**Test:** `a_garbled_upload_that_lands_late_hides_no_sound_one`.

**Found by:** the model of tiers, once its exception for [a garbled upload](other-false-alarms.md) had been narrowed. It was not shown elsewhere.

**Cause:** The leader takes up the sound object. The retry then lands, and of two objects with one offset the later counts.

**What would not do.** To pass over every unrecorded object of this timeline would delete a sound only copy if the voters were reverted with their memory.

**A fix to try:** Let a reader that meets a corrupt object try the next that holds its offsets.
