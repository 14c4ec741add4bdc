# search-passes-over-a-huge-mirrored-batch

**Status:** open, not reproduced. **Kind:** E.

**What is left:** A search by time misses the records that lie beyond the first 64 MiB of a mirrored batch, once inflated, and answers with a later offset.

**Met:** in rare faults.

**Found by:** reading the code, beside [deleted-key-stays-in-a-huge-mirrored-batch](deleted-key-stays-in-a-huge-mirrored-batch.md).

**Cause:** `Search::first_in` in `api/src/data/list_offsets.rs` takes a batch that it cannot read to the end for one without a match.

**A fix to try:** Answer with the first offset that was not read, which misses nothing. An exact answer needs another thread.
