# new-coordinator-lets-an-aborted-write-in

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `new-coordinator-lets-an-aborted-write-in` librdkafka aborts a write that is stuck in TCP. The coordinator moves during the next transaction, which never adds that partition. The write arrives, and is committed.

**The cause.** A new coordinator cannot tell which of the usual partitions an open transaction has added, and so permits all. The aborted transaction had made this one usual.

**The fix.** An abort that keeps the epoch takes its partitions out of the usual ones. To add one again is then written down.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/failovers.rs`.

**The cost.** In the explicit flow, a synced write for each such addition. An abort that a coordinator of 0.3.0 has decided is not covered.
