# new-producer-waits-for-a-partition-with-nothing-open

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `new-producer-waits-for-a-partition-with-nothing-open` a producer could not start after a failover. A partition that its id had used long before had no leader.

**The cause.** A transaction may take its id's usual partitions without a write, so a new coordinator must send a marker to each. Up to 128 stayed usual for good.

**The fix.** A partition stops being usual, by a write, one or two seconds after its last transaction has ended. One that was used just before the failover is still waited for, since something may really be open there.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/failovers.rs`.

**The cost.** An id that falls idle writes one more record. A transaction that takes a partition after such a pause waits for a write of its coordinator, as each does in Kafka.
