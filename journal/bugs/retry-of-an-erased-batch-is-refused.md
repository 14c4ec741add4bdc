# retry-of-an-erased-batch-is-refused

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seed 900007473, at `bcb67db6`.

**How it showed.** A deletion ended within a batch whose producer still awaited its answer. A replica copied it after the erasure, and then led. It refused the retry for good, although the records were stored.

**The cause.** An erasure thins the batch that the start has cut, so its checksum changes. A leader told its followers the first checksums only of what compaction had thinned.

**The fix.** From cluster version 11 it also tells those of batches that begin before its start.

**The tests.** `deletion::a_retry_is_recognised_by_a_copy_that_got_its_batch_after_an_erasure_had_cut_it`, which fails without the fix.

**The cost.** A log that has deleted anything passes over its producers once for each session of a follower that is out of sync.
