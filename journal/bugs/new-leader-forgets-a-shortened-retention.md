# new-leader-forgets-a-shortened-retention

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** The disks filled behind a transaction with a time-out of 15 minutes. The leader was killed a second after `retention.ms=1000`, and started again. No write was taken in 60 s, in three runs of three. Release 0.5.0 did the same in one run of two.

**The cause.** `shortened_at` is in the leader's memory, and is set only at the moment of the change. It must now last until a review has asked the coordinator, which comes every 2 s.

**The fix.** A leader that is stopped for lack of room takes the retention for shortened, as far as the transactions of earlier leaders go.

**The tests.** The case of this name.

**The cost.** A transaction that has outlasted both its retention and its leader is aborted early on full disks, even if nobody has asked for room.
