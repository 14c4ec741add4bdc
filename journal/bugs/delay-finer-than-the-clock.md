# delay-finer-than-the-clock

**Status:** fixed. **Kind:** C.

**Found by:** the simulator, once [every write waited for its quota](quota-refuses-writes.md).

A debt is kept in nanoseconds, and the clock in microseconds. A request that had under a microsecond to wait was neither let in nor put to sleep, so the scheduler asked about it for ever, and the data thread hung.
At least four of the seeds 0 to 150 did that. By reading, `cfeff3c` can do the same for a write with `acks=0` under a quota.

The scheduler now goes by what the clock makes of a delay (`node/src/scheduler/visit.rs`), whoever asked for it.
