# damage-not-read-again

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds.

**How it showed.** In seed 93001456 of a tree after `eaaf552`, a single copy's disk gave read errors for two seconds. Eight seconds after it was well again, the broker raised an alarm for records that it could not read, and it refused them to readers for 19 s.

**The cause.** The store reads damaged offsets again after pauses that double, up to 8 s. But a log may have only a few cold reads at once, and a read beyond those is dropped, since its client will ask again. The test of the damage was dropped
too, and counted as done. In the seed the limit was one read, and the scrub kept in step with the tests. With the usual limit it takes four readers of that log.

**The fix.** That limit no longer applies to the test, of which there is one for each log and pause (`storage/src/reads.rs`).

**The test.** `damage::a_passing_read_error_is_taken_back_although_readers_keep_that_log_busy` was seen to fail without the fix. The seed passes with it.

**The cost.** None.
