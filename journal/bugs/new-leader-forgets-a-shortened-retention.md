# new-leader-forgets-a-shortened-retention

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** The disks filled behind a transaction with a time-out of 15 minutes. The leader was killed a second after `retention.ms=1000`, and started again. No write was taken in 60 s, in three runs of three. Release 0.5.0 did the same in one run of two.

**The cause.** Only the leader noted the change, in its memory.

**The fix.** Every replica notes it (`Log::shortened_at`).

**What failed.** In 4ca3097db a leader that was stopped for room took the retention for shortened, as far as earlier leaders' transactions went. The case held. But that aborted transactions for whose room nobody had asked, which `on_full_disks_retention_waits_until_the_transaction_is_aborted_but_not_for_its_marker` forbids.

**The tests.** The case, and `a_shortened_retention_frees_full_disks_although_the_leader_crashes`.

**The cost.** It is still in memory. If the next leader has restarted within those 4 s too, the retention must be shortened again.
