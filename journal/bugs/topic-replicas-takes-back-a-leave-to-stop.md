# topic-replicas-takes-back-a-leave-to-stop

**Status:** open, no time. **Kind:** E.

**Feature:** admin. **Title:** A later change undoes a leave to stop.

**What is left:** Lowering a topic's replicas can leave its partitions depending on a broker that has leave to stop.

**Met:** in one fault.

**Test:** `topic-replicas-takes-back-a-leave-to-stop`.

**Found by:** an independent check of 0.5.0.

**How it showed.** In two racks, the stop then halted all six partitions. It breaks A2, Q42.

**The cause,** by reading. `obstacles_to_absence` runs only when leave is given.

**A fix to try.** Have the controller refuse any change that gives such a broker an obstacle.
