# other-false-alarms

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A loss alarm can be false after a change of controller or a garbled upload.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** A new controller believes an old report of unreadable records. A garbled upload beside an old deletion raises an alarm.

**A fix to try:** Bind reports to the controller's term. Check an object before it is taken up.

[The return of a very old log](very-old-log-raises-a-false-alarm.md) has its own entry.
