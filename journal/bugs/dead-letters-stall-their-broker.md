# dead-letters-stall-their-broker

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0.

**How it showed.** Batches of 2 KB that inflate to 60 MB held other topics' writes for 4 to 7 s. It breaks P89.

**The cause.** `Letters::write` and `stretches_of_records` inflate on the data thread.

**The fix.** Share groups open batches only through `leader/inflation.rs`. It begins no batch in a turn that has inflated 4 MB, and paces the queues to 100 MB a second in all.
The parsing threads were the other choice. They would take the rest off the data thread, but need a way there and back for reads, which only requests have.

**The tests.** On real processes, `dead-letters-stall-their-broker`, `share-fetch-of-compacted-batches-stalls-its-broker`. Both cases failed without the fix. They judge by time, so CI does not run them.

**The cost.** One batch, of at most 64 MB, is still inflated in one piece. A compressed and compacted topic is read at about 100 MB a second for each broker.
