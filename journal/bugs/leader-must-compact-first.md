# leader-must-compact-first

**Status:** open, not reproduced. **Kind:** C.

**What is left:** A leader that owes a compaction refuses old reads for as long as it has no controller or no room.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** A leader that owes a compaction refuses old reads: for 21 s in one run, and for as long as it has no controller or no room.

**A fix to try:** Filter on reading. Show it in the status.
