# other-false-alarms

**Status:** open, no time. **Kind:** B.

**What is left:** A loss alarm can be false after a change of controller or a garbled upload.

**Met:** in rare faults.

**Test:** `an_overtaken_report_of_unreadable_records_raises_no_alarm_at_a_new_controller`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** A new controller believes an old report of unreadable records. A garbled upload beside an old deletion raises an alarm.

**How it shows.** In the test a broker reports unreadable records, and then that it can read them again. The controller is replaced, and a late copy of the first report raises a second alarm. It was not shown on real processes.
The garbled upload shows only in [the model of tiers](../tiered-storage.md#what-the-model-found), which excepts it by name.

**A fix to try:** Bind reports to the controller's term, which takes a new message. To have a new controller ignore each broker's first report would not do, since a report is repeated, and also sent by way of the other voters.
For the garbled upload no fix is known: to pass over the object would delete a corrupt only copy after a rollback.

[The return of a very old log](very-old-log-raises-a-false-alarm.md) has its own entry.
