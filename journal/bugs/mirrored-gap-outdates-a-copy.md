# mirrored-gap-outdates-a-copy

**Status:** fixed. **Kind:** E.

**Found by:** seed 160049626 at `8960b1b6`.

**How it showed.** Two leaders of a mirrored partition lost power in turn, each with a write under way. Both were then taken for outdated, and lost their stamps. When the third disk went back, the partition had to wait for an override. Nothing was lost.

**The cause.** A start takes a log's last gap for the work of compaction, since formats up to 8 noted no basis. Compaction touches only committed records, but a mirror copies its source's gaps into the uncommitted tail.
The next leader lacked that tail, so the basis counted as lost, and the whole copy was to be replaced. We saw the missing stamps in the seed, and found this way to them by reading.

**The fix.** For records of a later format, a basis is inferred no further than the high watermark. To infer none would be right too, by our reading, but would take a second guard from logs that are being copied.
The test is `a_gap_that_a_mirror_has_left_among_uncommitted_batches_is_no_basis`, among those of the store.
