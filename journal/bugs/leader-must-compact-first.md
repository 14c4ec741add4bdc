# leader-must-compact-first

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** A leader that owes a compaction refuses old reads.

**What is left:** A leader that owes a compaction refuses old reads for as long as it has no controller or no room.

**Met:** in rare faults.

**Test:** `a_leader_that_owes_a_compaction_serves_its_readers_meanwhile`.

**Found by:** an independent check of 0.3.0, by reading.

**Cause:** A leader that owes a compaction refuses old reads: for 21 s in one run, and for as long as it has no controller or no room.

**A fix to try:** Filter on reading. Show it in the status.
