# search-passes-over-a-huge-mirrored-batch

**Status:** partly fixed. **Kind:** E.

**Feature:** mirroring. **Title:** A search by time is imprecise within a huge mirrored batch.

**What is left:** A search by time answers with too early an offset if its record lies beyond the first 64 MiB of a mirrored batch, once inflated. The offset is in the right batch, and comes with the batch's greatest time.

**Met:** in rare faults.

**Test:** `a_search_by_time_is_exact_at_the_end_of_a_huge_batch`.

**Found by:** reading the code, beside [deleted-key-stays-in-a-huge-mirrored-batch](deleted-key-stays-in-a-huge-mirrored-batch.md).

**The cause.** `Search::first_in` in `api/src/data/list_offsets.rs` took a batch that it could not read to the end for one without a match. It answered with a later offset, so a consumer missed records. Nor was that work charged to the user.

**The fix.** It answers with the first offset that it has not read, which misses nothing, and counts what it has inflated.

**The tests.** `a_search_by_time_passes_over_no_record_of_a_huge_batch`.

**A fix to try:** Read such a batch on another thread. The data thread cannot spare the time for a gigabyte.
