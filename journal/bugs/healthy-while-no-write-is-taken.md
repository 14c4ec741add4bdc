# healthy-while-no-write-is-taken

**Status:** open, no time. **Kind:** B.

**What is left:** With `min.insync.replicas=3` and one cut, the status is Healthy for 16 s in which no write is taken.

**Met:** in one fault.

**Test:** `healthy-while-no-write-is-taken`.

**Found by:** an independent check of 0.3.0.

- `healthy-while-no-write-is-taken`: P75. All three copies are needed, and a follower is cut off from the other two. The status is asked between failed writes. On 0.3.0 it says: "the status ends with 0 between two refused writes, 9 s after the last one was taken"

**Cause, and a fix to try:** Status waits for `LOST_FOR_GOOD` in `replication/src/timeouts.rs`. Ask for overdue writes.

No fix has been tried.
