# damaged-single-copy

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

One flipped bit in a single copy made all later records unreadable, also those written afterwards, and the status stayed Healthy
(`damage-called-healthy`). Damage was one offset that barred all later reads, and a lone copy told nobody.

Now it is a range, and all else is served ([mending](../mending.md)). Each broker reports how many of its logs are damaged, and a leader raises a loss alarm
for offsets that no copy has supplied after 10 s. The damaged batch itself stays lost. Tests: `any_flipped_byte_costs_only_its_own_batch` in storage, and the
script `a_record_that_no_copy_can_read_raises_one_alarm`. Both cases fail without the fix, and hold with it. The first test fails with the planted bug `damage-bars-all-later-reads`.
Cost: a new metadata record and a field in the image. A folder of a6a1108 has an earlier format, and is refused.
