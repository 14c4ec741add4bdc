# young-store-without-checkpoints-cannot-start

**Status:** fixed. **Kind:** C.

**Found by:** the simulator.

**How it showed.** A broker had been sent whole segments, and then both copies of its checkpoint were damaged. It refused to start, with "the journal contradicts itself". It should have started empty, as another disk.

**The cause.** Its write-ahead log still began with the store's first frame, so the start replayed all of it. But the entry that adopts segments rests on a checkpoint, in which the log's earlier batches are flushed. Without that it looked like a bug's work.

**The fix.** A start without a checkpoint that meets such an entry begins again, and replays nothing. The frames and the segments are kept in `*.lost` files, as for an older store.

**The tests.** `a_store_that_loses_the_checkpoint_on_which_a_transfer_rests_starts_empty_as_another_disk` in `crates/storage/tests/store/transfers.rs`.

**The cost.** None.
