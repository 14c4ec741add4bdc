# quiet-batches-pin-whole-frames

**Status:** open, no time. **Kind:** E.

**What is left:** Batches of quiet partitions beside very busy ones can keep a gigabyte in a follower's memory.

**Met:** in overload.

**Test:** `quiet-batches-pin-whole-frames`.

**Found by:** an independent check of 0.3.0.

- `quiet-batches-pin-whole-frames`: Each of 120 quiet partitions gets a record of 16,400 bytes, while nine busy ones get 1 MB each. Then all is idle for 30 s. In the control the quiet partitions' records have 16,000 bytes. On 0.3.0 it says: "30 s after the last write, the brokers hold so many MB of memory: {1: 114, 2: 1122, 3: 1111}"

- **Promise:** N111, a broker needs 1 GB of memory (docs/sizing.md). N112, memory stays flat.
- **Trigger:** no fault. Quiet partitions get batches of 16 KiB or more while busy ones fill the same replication frames. The case
  sends 120 requests. Each has a record of 16,400 bytes for another quiet partition, and nine batches of 1 MB for busy ones.
  It takes frames of several MB. A try with librdkafka, separate producers and records of 300 KB did not show it (250 MB against 230).
- **Seen:** 2 of 2 runs. 30 s after the last write, each follower held 1,120 to 1,127 MB. The leader held 100 to 115 MB. The
  control has records of 16,000 bytes, and held (1 of 1). With seven busy partitions, by hand: 823 and 838 MB, against 119 and 164.
- **Cause:** `FrameReader::batch` (crates/replication/src/link/frames.rs) hands out a batch of 16 KiB or more as a slice of its
  frame. A frame has up to 8 MB, plus one batch. `Tail::push` (crates/storage/src/log/tail.rs) weighs only the batch. A checkpoint
  carries the shortest tails along in memory, up to 2 MB of them and for any length of time (store/checkpointing.rs). So 2 MB of
  tails keep over a hundred whole frames alive.
- **Fix:** copy a batch that is much smaller than its frame. Or copy the tails that a checkpoint carries.
- **Elsewhere:** by the code, responses to reads from a follower hold the same slices, and count only their own length. A larger
  `max.message.bytes` makes larger frames.

No fix has been tried.
