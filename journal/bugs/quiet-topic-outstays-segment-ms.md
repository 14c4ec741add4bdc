# quiet-topic-outstays-segment-ms

**Status:** open, no time. **Kind:** E.

**What is left:** Records of a quiet or newly tiered topic can stay for twice their retention.

**Met:** in one fault.

**Test:** `quiet-topic-outstays-segment-ms`, `late-upload-outstays-segment-ms`.

**Found by:** an independent check of 0.3.0.

- `quiet-topic-outstays-segment-ms`: A quiet topic keeps 60 s, in segments of 1 s. After 50 s it gets a burst of 20 MB. The control has no burst. On 0.3.0 it says: "the first record stayed 112 s, with retention.ms=60000 and segment.ms=1000"
- `late-upload-outstays-segment-ms`: A topic keeps 60 s, in segments of 1 s. It is tiered after 50 s. The control tiers it from the start. On 0.3.0 it says: "the first record stayed 111 s, with retention.ms=60000 and segment.ms=1000"

- **Cause.** `Log::flush` in `storage/src/log/mod.rs` checks the segment's age once, before its loop. A tail of any span then goes into one segment.
  `Gathering::go_on` in `tier/src/leading/uploads.rs` puts 32 MiB of any ages into one object. Each goes only with its newest record.
- **Fix.** Close a segment inside the loop, by each batch's arrival. End an object where its arrivals span `segment.ms`.
- **Elsewhere.** The backlog after an outage of the store, or after `remote.log.copy.disable`.

No fix has been tried.
