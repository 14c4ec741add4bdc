# thread-limit-ends-the-broker

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** Three brokers could each have two tasks more than when idle. Under load all three aborted.

**The cause.** Threads are started when there is work, and a refusal was a panic.

**The fix.** One thread is started beforehand, and does the work of any that the system refuses, a piece for each in turn (`server/src/workers.rs`). It logs a warning, and tries again after each piece. An I/O thread counts only once it runs. The object store's own threads start with the broker.

Only to keep the work queued would have left a pool without any thread waiting for good.

**The tests.** The case of this name, and `work_is_done_in_order_though_the_system_allows_no_thread`.

**The cost.** One more thread that sleeps. At the limit, a sync may wait behind another pool's job.
