# quiet-topic-outstays-segment-ms

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `quiet-topic-outstays-segment-ms` and `late-upload-outstays-segment-ms` a record stayed about 112 s, with `retention.ms=60000` and `segment.ms=1000`.

**The cause.** A flush put a tail of any span into one segment, and an upload put a backlog of any span into one object. Each goes with its newest record.

**The fix.** A segment is closed by each batch's arrival. If records expire by age, an object ends where its arrivals span `segment.ms`.

**The tests.** Both cases, and `a_tail_that_is_flushed_late_is_divided_by_the_segments_age`.

**The cost.** A backlog takes as many objects as timely uploads would have.
