# retries-after-a-long-cut-are-stored-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** Java has a delivery time-out of an hour, as [new-epoch-stores-twice](new-epoch-stores-twice.md) advises. The answers to five batches are lost, and it is cut off for eleven minutes. Others take 60% of a budget of 1 MB, and nobody is evicted.
The first retry fails with UNKNOWN_SERVER_ERROR, and the other four records are stored twice, in four runs of four. That breaks P12 and P13. Without the other producers all is well, and so it is on 0.5.0.
The case takes twelve minutes, and is listed only with `LONG_CASES=900`.

**The cause.** `thin_producers` forgets all but a producer's last batch after `RETRIED_FOR`, from half of the budget on, since "no stock client still retries a batch of this age". One with a long delivery time-out does, and so does librdkafka with `message.timeout.ms=0`.
The fix of [backdated-records-are-stored-twice](backdated-records-are-stored-twice.md) changed only the clock by which that age is told.

**The fix.** Thinning spares each producer's last five batches. Only a budget that is used up takes those.

**The tests.** `batches_of_earlier_leaders_grow_old_by_the_logs_own_clock_and_the_last_five_never`, which failed without the fix, and the case of this name. `old_batches_of_an_earlier_leader_are_forgotten_once_half_of_the_budget_is_used` replaces a test that demanded the bug.

**The cost.** A producer that has gone keeps 240 bytes in each of its partitions until it expires or room is needed, where it kept 112. No release had this bug.
