# restart-ages-records-after-an-unsteady-clock

**Status:** open, no time. **Kind:** A.

**Feature:** disks. **Title:** After an unsteady clock, a restart deletes records early.

**What is left:** If the wall clock has often stepped back, a restart can expire records with old timestamps early.

**Met:** in rare faults.

**Test:** `restart-ages-records-after-an-unsteady-clock`.

**Found by:** an independent check of 0.5.0.

**How it showed.** With `retention.ms=40s`, a record went 2 to 14 s after it arrived. 0.4.0 held. It breaks P51, P49.

**The cause,** by reading. Each decider's store has its own `Timekeeper`, and a start takes the greatest uptime for all.

**A fix to try.** Keep one running time for the folder.
