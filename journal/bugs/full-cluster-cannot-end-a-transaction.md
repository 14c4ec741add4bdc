# full-cluster-cannot-end-a-transaction

**Status:** partly fixed. **Kind:** C.

**Feature:** transactions. **Title:** A transaction that commits on full disks keeps them from freeing room.

**What is left:** If every disk fills behind one open transaction, and it commits, nothing behind it expires until retention is shortened.

**Met:** in overload.

**Test:** `retention_passes_a_transaction_that_has_committed_although_every_disk_is_full`.

**Found by:** reading, while mending [open-transaction-keeps-a-full-cluster-full](open-transaction-keeps-a-full-cluster-full.md).

**The cause.** Retention waits for the abort, and a disk that counts as full took no write, not even the coordinator's.

**The fix.** While a full disk has half of its margin of 8 MB left, the leaders and in-sync followers of `__transaction_state` go on storing batches. So the time-out is recorded, and retention passes the transaction without its marker. The other half stays for followers that must reach an epoch's start.
A broker that has a partition of that topic keeps such a margin in its reserve too, where no other program can take it.

**What failed.** A larger reserve alone. A broker that has stored little kept none at all, and its first segment then raised its needs when the disk was already full. And at first each decider knew only of its own partitions. In seed 1114 two then disagreed on whether the disk was full, and woke each other without end.

**The tests.** The case of this name, `a_coordinator_aborts_a_transaction_in_the_margin_of_full_disks`, and `retention_passes_a_transaction_that_has_timed_out_although_every_disk_is_full`.

**The cost.** Those brokers reserve about 11 MB more. Transactional producers that go on trying can use up that room. A commit can be confirmed whose markers must wait for room.

**Why the rest waits.** No committed reader has seen those records yet, so retention spares them until their marker is stored.

**A fix to try:** Let markers use the margin, which needs a full follower to be sent some batches and not others.
