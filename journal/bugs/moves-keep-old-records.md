# moves-keep-old-records

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the core.

**How it showed.** A partition with a retention of 50 s was moved every 40 s. After 240 s its first record was still served.

**The cause.** A segment was closed by its size, or by when its records had arrived at this replica. A new copy is sent the whole log at once, so old and new records shared a segment, which goes only when its newest record does.

**The fix.** Where records expire by age, a segment is also closed when its timestamps would span `segment.ms`, or a tenth of `retention.ms` if that is more (`storage/src/log/retention.rs`). Clients choose timestamps, so
those that have expired close none, and those in the future count as the present. Nor does compaction merge such segments again. Without an agreed date, records still age from their arrival at the copy that leads, as the guarantees say.

**The tests.** `deletion::a_copy_that_was_sent_its_whole_log_at_once_lets_the_old_records_go_in_time`, among the store's tests, was seen to fail without the fix, and `timestamps_that_are_far_apart_make_few_segments` holds the bound.
No test holds the rule for compaction. The case is `moves-keep-old-records`.

**The cost.** A new copy, or a backfill, has up to eleven segments where it had one.

**Since then** [leaders send their records' ages](../running-time.md), and a copy's segments end where the original's do. That replaced the rule by timestamps.
