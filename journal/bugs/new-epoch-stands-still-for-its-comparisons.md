# new-epoch-stands-still-for-its-comparisons

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** It writes 900 KB to each of 48 partitions in 0.4 s. One record for another topic is too large, so it takes a new epoch. Of the next round, 33,300 to 42,300 of 43,200 records still wait after 45 s. Before [that fix](new-epoch-stores-twice.md) the round took 0.2 s.

**The cause.** `next_unless_renumbered` (`replication/src/leader/retries.rs`) compares each first batch with five originals, within the broker's 16 MB a second. A debt midway refuses the batch, and its retry begins again at the first. The retries of all partitions keep the budget empty, so hardly any gets through all five.

**The fix.** Only a batch's first record is sought, and only in the batches that end no earlier than its timestamp. In one that ends in that very millisecond, only the first record is looked at. The budget is asked once for all of them.

**The tests.** The case, and `a_busy_producers_new_epoch_waits_for_no_comparisons`.
