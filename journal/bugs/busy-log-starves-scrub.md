# busy-log-starves-scrub

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the core.

**How it showed.** A broker had 20 damaged segments in quiet partitions, and one partition that took 6 MB a second. The scrub found 11, reached the busy log, and stayed there. After 110 s the other 9 were unseen, and the cluster was Healthy.

**The cause.** The scrub reads 2 MB a second, and left a log only at its end, which kept moving. It also took up each load only at its next step, by when other readers could have pushed that out of memory. It then read the same again.

**The fix.** The end of a log's turn is fixed when the turn begins, and a load counts as soon as it is done (`storage/src/store/scrub.rs`). A restart still begins a new pass.

**The tests.** `damage::the_scrub_gets_past_a_log_that_grows_faster_than_it_reads` and `damage::and_goes_on_while_other_readers_push_its_loads_out` were seen to fail without the fix. The case has this bug's name.

**The cost.** What a log is given during its turn is read only in the next pass.
