# other-false-alarms

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** There were two, and neither was shown on real processes.

- A broker reported unreadable records, and then that it could read them again. The controller was replaced, and a late copy of the first report raised a second alarm.
- A leader that had missed a deletion garbled the first upload of a newly tiered topic, and then heard of the deletion. It took the object for one that the metadata had forgotten, and readers stopped at it, with an alarm.

**The cause.** Only the controller's memory had each report's date. And nothing told an upload that was never recorded from one that had been forgotten.

**The fix** needs cluster version 12. The date is in the metadata. And within one [timeline](../timelines.md) the metadata forgets nothing, so a leader reads such an object of its own timeline before it takes it up, and passes over one that is corrupt.
[One limit](garbled-upload-passes-for-a-rotten-object.md) remains, and [a garbled retry that lands later](late-garbled-upload-hides-its-sound-twin.md).

**What would not do.** An independent check of 0.4.0 proposed that a deletion from before tiering should raise the log's own start of the tier. But a log cannot tell that from trimming whose tiering the metadata has forgotten. Its start would then delete the only copies, once the topic was tiered again.
To pass over every object of this timeline would delete sound ones if the voters were reverted with their memory.

**The tests.** `an_overtaken_report_of_unreadable_records_raises_no_alarm_at_a_new_controller`, `a_garbled_upload_of_records_that_were_deleted_before_tiering_raises_no_alarm`, and the model of tiers.

**The cost.** Until the raise to version 12, even the same controller believes an overtaken report, which 0.4.0 did not.

[The return of a very old log](very-old-log-raises-a-false-alarm.md) has its own entry.
