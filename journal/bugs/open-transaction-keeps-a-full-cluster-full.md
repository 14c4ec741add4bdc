# open-transaction-keeps-a-full-cluster-full

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of an earlier fix, before its release.

**How it showed.** In `open-transaction-keeps-a-full-cluster-full` every disk filled behind an open transaction. 120 s after `retention.ms=1000` no write was taken.

**The cause.** [Retention now waits](full-follower-lets-retention-tear-a-transaction.md) for the abort, and the coordinator had no room to record one.

**The fix.** A retention that is shortened while full disks stop the partition counts as a deletion by hand, which has never waited. A leader that goes by the time-out alone would be wrong: a coordinator forgets an abort that it cannot write, and may later commit.

**The tests.** The case.

**The cost.** That transaction could commit without the records that the operator had let go, until [a later fix](full-disks-tear-a-confirmed-commit.md). [Without an operator](full-cluster-cannot-end-a-transaction.md) the wait remains.
