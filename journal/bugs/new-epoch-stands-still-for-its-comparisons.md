# new-epoch-stands-still-for-its-comparisons

**Status:** open, no time. **Kind:** C.

**Feature:** producing. **Title:** A busy producer stands still after a new epoch.

**What is left:** After one failed record, an idempotent librdkafka with large batches in many partitions can store nothing for 45 s and more. Make a new producer, or lower `batch.size`.

**Met:** in one fault.

**Test:** `new_epoch_stands_still_for_its_comparisons`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** It writes 900 KB to each of 48 partitions in 0.4 s. One record for another topic is too large, so it takes a new epoch. Of the next round, 33,300 to 42,300 of 43,200 records still wait after 45 s. Before [that fix](new-epoch-stores-twice.md) the round took 0.2 s.

**The cause.** `next_unless_renumbered` (`replication/src/leader/retries.rs`) compares each first batch with five originals, within the broker's 16 MB a second. A debt midway refuses the batch, and its retry begins again at the first. The retries of all partitions keep the budget empty, so hardly any gets through all five.
