# late-garbled-upload-hides-its-sound-twin

**Status:** fixed. **Kind:** B.

**Found by:** the model of tiers, once its exception for [a garbled upload](other-false-alarms.md) had been narrowed. It was not shown elsewhere.

**How it showed.** Readers of a newly tiered topic could stop at a corrupt object, with an alarm, although a sound one holds the same records and they had expired. That takes a leader that has missed a deletion, an upload that goes unanswered, and a garbled retry that lands just after the deletion.

**Cause:** The leader takes up the sound object. The retry then lands, and of two objects with one offset the later counts.

**What would not do.** To pass over every unrecorded object of this timeline would delete a sound only copy if the voters were reverted with their memory.

**The fix.** A reader or the scrub that finds an object corrupt lists again, and prefers any other that holds its offsets. Only if that leads to the same object is there an alarm. A broker remembers the last 1,024 such keys.
What deletes still goes by the later upload, since only that may have been checked.

**The tests.** `a_garbled_upload_that_lands_late_hides_no_sound_one` is now a script. The model holds without its exception, and `a_garbled_upload_that_lands_late_would_hide_a_sound_one` shows that it needs the rule.

**The cost.** One more listing before an alarm.
