# batch-behind-a-reused-sequence-confirms-it

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** Librdkafka aborted a write whose answer was lost, and later sent two batches, the first with that sequence. That one got no permit in time, and was told to retry. The second was stored, and the commit was confirmed without the first.

**The cause.** The aborted batch hid the gap, and librdkafka takes a batch's success for that of all before it.

**The fix.** A connection remembers the last batch of the explicit flow that it was told to send again, for whatever reason (`api/src/data/transactions/owed.rs`). A later one is told of a gap, until that one or the later one comes again.

**The tests.** The case of this name, `stalled-coordinator-loses-a-redone-batch`, and `reuse::nothing_is_taken_behind_a_batch_that_is_to_be_sent_again`.

**The cost.** A producer that returns to a former leader over its old connection retries once more.
