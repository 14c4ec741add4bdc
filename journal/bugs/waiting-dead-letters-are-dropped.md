# waiting-dead-letters-are-dropped

**Status:** open, no time. **Kind:** A.

**Feature:** consuming. **Title:** Dead letters that wait are dropped.

**What is left:** After a change of leader, dead letters that wait are written only if a member returns. A seek or a deletion of the group drops them.

**Met:** in one fault.

**Test:** `waiting-dead-letters-are-dropped`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Ten jobs were rejected before their topic existed, and the leader restarted. No letter came, and a seek then dropped them. It breaks S4.

**The cause,** by reading. Only a member's fetch makes a queue, and `Tenures::reset` overwrites progress that has dead records.

**A fix to try.** Open a tenure for progress with dead records, and keep those through a reset.
