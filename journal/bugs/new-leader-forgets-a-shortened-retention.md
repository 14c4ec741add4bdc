# new-leader-forgets-a-shortened-retention

**Status:** partly fixed. **Kind:** C.

**Feature:** transactions. **Title:** A restarted leader forgets that retention was shortened on full disks.

**What is left:** If a leader restarts just after its retention was shortened on full disks, and leads again, it waits for an open transaction, at most until that times out. Shorten the retention again.

**Met:** in rare faults.

**Test:** `new-leader-forgets-a-shortened-retention`.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** The disks filled behind a transaction with a time-out of 15 minutes. The leader was killed a second after `retention.ms=1000`, and started again. No write was taken in 60 s, in three runs of three. Release 0.5.0 did the same in one run of two.

**The cause.** Only the leader noted the change, in its memory.

**The fix.** Every replica notes it (`Log::shortened_at`), so a follower that takes over knows. The case still fails. We take it that the same broker leads again there, but have not traced that.

**What failed.** In 4ca3097db a leader that was stopped for room took the retention for shortened, as far as earlier leaders' transactions went. The case held. But that aborted transactions for whose room nobody had asked, which `on_full_disks_retention_waits_until_the_transaction_is_aborted_but_not_for_its_marker` forbids.

**The test** of what is fixed is `a_shortened_retention_frees_full_disks_although_the_leader_crashes`.

**A fix to try.** Keep the wish in the metadata, or in the WAL.
