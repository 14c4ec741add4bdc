# compaction-of-large-keys

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Twenty compressed records with keys of 60 MB took a broker to 1.3 GB when it compacted. Whole keys were kept, and their limit was looked at only after a megabyte of compressed bytes.

A key of over 32 bytes is now replaced by its BLAKE3 hash, and new keys count towards the end of a slice (`storage/src/compaction.rs`). So the limit is passed by at most 8 MB and one batch's keys.
The tests are `a_long_key_takes_no_more_memory_than_a_short_one` and `a_slice_ends_with_the_batch_that_has_added_enough_keys`; the second was seen to fail without the fix. The case failed, and holds.
It costs a hash for each long key, twice in a pass. Since [compaction in one copy](../compaction.md#one-copy-however-many-keys), every key is hashed once, and `a_slice_ends_with_the_batch_that_has_inflated_enough` has replaced both tests.

A first attempt stopped at the very batch that reached the limit. That changed where passes end, and `the_table_survives_truncations_and_power_cuts_in_every_codec` then found files that were still to be removed. The attempt was changed, and the test was not.
