# right-timestamps-are-refused

**Status:** open, no time. **Kind:** E.

**What is left:** A broker that starts while most clocks are over an hour behind refuses right timestamps.

**Met:** in rare faults.

**Test:** `right-timestamps-are-refused`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** A broker that starts while most clocks are over an hour behind refuses right timestamps.

**A fix to try:** Keep the last agreed date on disk.

**How it showed.** All clocks fell two hours behind, and the brokers restarted one by one. A right timestamp then got INVALID_TIMESTAMP. Without the restarts it is stored.
