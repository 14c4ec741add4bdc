# full-cluster-cannot-end-a-transaction

**Status:** partly fixed. **Kind:** C.

**Feature:** transactions. **Title:** An open transaction can keep a full cluster from freeing room.

**What is left:** If every disk fills behind one open transaction, and it commits, nothing behind it expires until retention is shortened. If half of the disks' margin is gone too, the transaction cannot end until 4 MB are freed elsewhere.

**Met:** in overload.

**Test:** `retention_passes_a_transaction_that_has_timed_out_although_every_disk_is_full`.

**Found by:** reading, while mending [open-transaction-keeps-a-full-cluster-full](open-transaction-keeps-a-full-cluster-full.md).

**The cause.** Retention waits for the abort, and a disk that counts as full took no write, not even the coordinator's.

**The fix.** While a full disk has half of its margin of 8 MB left, the leaders and in-sync followers of `__transaction_state` go on storing batches. So the time-out is recorded, and retention passes the transaction without its marker. The other half stays for followers that must reach an epoch's start.

**The tests.** The case of this name, and `a_coordinator_aborts_a_transaction_in_the_margin_of_full_disks`. That script has a real broker's limits. With the simulator's margin of 32 KB the abort was still refused.

**The cost.** Transactional producers that go on trying can use up that half. A commit can be confirmed whose markers must wait for room.

**A fix to try:** Let markers use the margin, which needs a full follower to be sent some batches and not others. Keep room for decisions in the reserve, for disks that another program fills. A leader that is elected just after the retention was shortened does not know of that either.
