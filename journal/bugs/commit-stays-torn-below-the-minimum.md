# commit-stays-torn-below-the-minimum

**Status:** open, no time. **Kind:** E.

**What is left:** A confirmed commit stays half visible while one of its partitions is below `min.insync.replicas`.

**Met:** in one fault.

**Test:** `commit-stays-torn-below-the-minimum`.

**Found by:** an independent check of 0.3.0.

- `commit-stays-torn-below-the-minimum`: X1, X5. A transaction writes to two topics, of which one has min.insync.replicas=3. A follower is stopped, and then the producer commits. If that is confirmed, both records must become readable: each partition has a leader and two copies. On 0.3.0 it says: "30 s after the commit, one topic reads ['x'] and the other []"

**Cause.** `Leader::append_marker` (`replication/src/leader/markers.rs`) goes through `begin_write`, which asks for the topic's minimum.

**Fix.** Append a marker whenever the high watermark can rise. Its decision is safe already.

No fix has been tried.
