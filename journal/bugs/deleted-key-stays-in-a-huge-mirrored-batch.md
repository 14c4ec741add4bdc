# deleted-key-stays-in-a-huge-mirrored-batch

**Status:** partly fixed. **Kind:** E.

**Feature:** mirroring. **Title:** A huge mirrored batch is never compacted.

**What is left:** A mirrored batch that inflates beyond 1 GiB, or has one key or bare Snappy block of over 64 MiB, is never compacted, and the tombstones behind it stay.

**Met:** in rare faults.

**Test:** `a_huge_bare_snappy_block_loses_a_record`.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `deleted-key-stays-in-a-huge-mirrored-batch` a key of a mirrored batch that inflates to 70 MB was deleted. The tombstone went, and the value stayed.

**The cause.** A broker inflated at most 64 MiB of a batch. Compaction kept such a batch whole, and purged tombstones all the same.

**The fix.** Compaction and erasure inflate up to 1 GiB, and compress what stays in pieces of 64 MiB. A larger record is judged by its first 64 MiB, and the rest is passed on or skipped piece by piece. A bare Snappy block would need a decoder that streams, which the library lacks. No tombstone behind a batch that cannot be decoded is removed, so every reader learns of the deletion.

**The tests.** The case, `a_huge_batch_loses_a_deleted_value`, `a_huge_record_goes_when_it_is_deleted`, `a_record_that_is_too_large_to_hold_is_kept_whole_or_dropped_whole`, and `a_key_stays_deleted_although_its_batch_inflates_beyond_what_a_producer_may_send`, whose batch now has a key of 70 MB, so that it still cannot be decoded.
