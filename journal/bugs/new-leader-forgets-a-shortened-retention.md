# new-leader-forgets-a-shortened-retention

**Status:** open, tried. **Kind:** C.

**Feature:** transactions. **Title:** A new leader forgets that retention was shortened on full disks.

**What is left:** If a leader crashes just after its retention was shortened on full disks, the next waits for an open transaction, at most until that times out.

**Met:** in rare faults.

**Test:** `new-leader-forgets-a-shortened-retention`.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** The disks filled behind a transaction with a time-out of 15 minutes. The leader was killed a second after `retention.ms=1000`, and started again. No write was taken in 60 s, in three runs of three. Release 0.5.0 did the same in one run of two.

**The cause.** `shortened_at` is in the leader's memory, and is set only at the moment of the change. It must now last until a review has asked the coordinator, which comes every 2 s.

**What failed.** In 4ca3097db a leader that was stopped for room took the retention for shortened, as far as earlier leaders' transactions went. The case held. But that aborted transactions for whose room nobody had asked, which `on_full_disks_retention_waits_until_the_transaction_is_aborted_but_not_for_its_marker` forbids.

**A fix to try.** Keep the wish in the metadata, or let every replica note it.
