# new-leader-forgets-a-shortened-retention

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** A new leader forgets that retention was shortened on full disks.

**What is left:** If a leader crashes just after its retention was shortened on full disks, the next waits for an open transaction, at most until that times out.

**Met:** in rare faults.

**Test:** `new-leader-forgets-a-shortened-retention`.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** The disks filled behind a transaction with a time-out of 15 minutes. The leader was killed a second after `retention.ms=1000`, and started again. No write was taken in 60 s, in three runs of three. Release 0.5.0 did the same in one run of two.

**The cause.** `shortened_at` is in the leader's memory, and is set only at the moment of the change. It must now last until a review has asked the coordinator, which comes every 2 s.

**A fix to try.** Keep the wish in the metadata, or let every replica note it.
