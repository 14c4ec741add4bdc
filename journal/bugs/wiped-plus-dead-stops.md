# wiped-plus-dead-stops

**Status:** no fix possible. **Kind:** E.

**Feature:** disks. **Title:** A wiped disk, a dead broker and a restart together stop a partition.

**What is left:** One wiped disk and one dead broker stop a partition whose third replica has restarted, until the dead one returns or an operator forces a leader. Nothing is lost. `open_bugs::wiped_plus_dead_stops` is expected to fail.

**Met:** in rare faults.

**Test:** `wiped_plus_dead_stops`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

One replica is dead, one has an empty disk, and the third has restarted. The third may have an old disk, and nobody who is up can say. The requirements rule that promise 5 wins here, so the partition waits, says for whom, and offers `shoal force-leader`
([blank-disks](../blank-disks.md)). Leading by itself would lose acknowledged records whenever that disk is old.
