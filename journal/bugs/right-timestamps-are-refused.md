# right-timestamps-are-refused

**Status:** open, not reproduced. **Kind:** E.

**What is left:** A broker that starts while most clocks are over an hour behind refuses right timestamps.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** A broker that starts while most clocks are over an hour behind refuses right timestamps.

**A fix to try:** Keep the last agreed date on disk.
