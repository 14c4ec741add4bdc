# overtaken-report-raises-an-alarm-before-the-raise

**Status:** fixed. **Kind:** B.

**How it showed.** Until `shoal raise-version 12`, a late copy of a broker's report of unreadable records raises a second loss alarm, although they can be read again.

**The test.** `an_overtaken_report_of_unreadable_records_raises_no_alarm_before_cluster_version_12`.

**Found by:** [the check of the replaced tests](../replaced-tests-0.5.0/README.md). Release 0.4.0 does not have it.

**The cause.** [The fix for a new controller](other-false-alarms.md) moved each report's date from the controller's memory to a record of version 12. Below that version nothing has the date. The test that held at 0.4.0 was made to raise the version first.

**The fix.** The controller keeps the dates in memory too, as 0.4.0 did.
