# new-producer-waits-for-a-partition-with-nothing-open

**Status:** open, no time. **Kind:** C.

**What is left:** After a failover, a new transactional producer waits for a leaderless partition in which nothing is open.

**Met:** in one fault.

**Test:** `new-producer-waits-for-a-partition-with-nothing-open`.

**Found by:** an independent check of 0.3.0.

- `new-producer-waits-for-a-partition-with-nothing-open`: X4. A Java producer once wrote to a topic with one copy, and then only to another topic. All its transactions have ended everywhere. The broker that has that copy, and is its coordinator, is killed. A new producer of that id must start. On 0.3.0 it says: "it cannot start (org.apache.kafka.common.errors.TimeoutException: Timeout expired after 30000ms while awaiting InitPr), and the id is `biller PrepareAbort - 60.0 s lone`"

**Cause.** After a failover `is_unsure` is set, so `State::init` (`transactions/src/state.rs`) aborts in all usual partitions, and waits for each. Up to 128 stay usual, however long ago they were used.

**Fix.** Let a usual partition lapse, by a write, once it has not been used for a second or two. Then state what is left in the guide.

No fix has been tried.
