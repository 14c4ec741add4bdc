# committed-transaction-is-called-fenced-after-a-failover

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `committed-transaction-is-called-fenced-after-a-failover` a commit takes effect, its coordinator is killed, and a new producer of that id starts. The retry of the commit got PRODUCER_FENCED, which clients take for an abort.

**The cause.** An id remembered only its last end. A new coordinator aborts whatever may have begun without a write, and that replaced it. So did any transaction of a later producer.

**The fix.** When a producer is replaced, the id's record keeps its last commit. It does not if another transaction of the same epoch may be open, since the commit of that must fail.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/failovers.rs`.

**The cost.** The record has a new last field, so this takes cluster version 11. It keeps the commits of eight producers, and goes when the id expires.
