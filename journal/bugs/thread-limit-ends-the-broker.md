# thread-limit-ends-the-broker

**Status:** open, no time. **Kind:** C.

**What is left:** A broker aborts if it cannot start a thread.

**Met:** in rare faults.

**Test:** `thread-limit-ends-the-broker`.

**Found by:** an independent check of 0.3.0.

- `thread-limit-ends-the-broker`: P36. Each broker has a user of its own, who may have two tasks more than it has when idle. Clients then write and read. On 0.3.0 it says: "with a limit of 8 tasks, 3 of 3 brokers end with -6: ['the system allows another thread: Os ']"

**Cause, and a fix to try:** `Workers::run` in `server/src/workers.rs`; `flush` in `server/src/data/mod.rs`. Keep the work queued.

No fix has been tried.
