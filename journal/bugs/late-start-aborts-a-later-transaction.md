# late-start-aborts-a-later-transaction

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `late-start-aborts-a-later-transaction` an InitProducerId that Java had given up fences the only producer.

**The cause.** Nothing looked at that request's connection.

**The fix.** Its client is probed if a producer has started over a newer connection, or the coordinator is newer than the connection.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**The cost.** Such a start may take 500 ms longer. A proxy that keeps the socket open for longer still passes the probe.
