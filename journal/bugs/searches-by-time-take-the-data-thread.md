# searches-by-time-take-the-data-thread

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** A user kept searching 40 gzip batches of 50 kB, whose first records had 24 million headers. Another user's median write took 1,031 ms.

**The cause.** A search went on in every turn, outside the scheduler, and a write needs about five turns.

**The fix** (`api/src/data/search_time.rs`). After a turn of over 10 ms in which searches did much, all searches pause for as long as it took, and that user's for three times as long. Whoever has searched least lately goes first.

**The tests.** The case of this name, and `searches_whose_batches_take_long_get_a_quarter_of_the_time`.

**The cost.** Searches through such batches take four times as long. A write may still wait for the one batch that is open, of 64 MiB at most, as for any request that is under way.
