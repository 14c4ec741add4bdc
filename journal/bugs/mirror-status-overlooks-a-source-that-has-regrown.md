# mirror-status-overlooks-a-source-that-has-regrown

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** The source lost records, and grew past the copy's end again. The mirror had stopped for good, but `mirror status --from` told of a lag of 1, and ended with 0.

**The cause.** The status had a test of its own, which only compared the ends.

**The fix.** It takes the flow's own first steps in each partition, with a sink that changes nothing (`mirror/src/flow/rehearsal.rs`). So it meets each lasting stop that a mirror would, whether or not one runs: a shorter source, other records, a marker that was given up, and no room for an outcome.

**The tests.** The case.

**The cost.** `mirror status --from` reads each partition's last batch on both sides. So it needs Read on the topics, as the mirror does, and takes about as long as a mirror's start.
