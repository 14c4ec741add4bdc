# retries-after-a-long-cut-are-stored-twice

**Status:** open, no time. **Kind:** B.

**Feature:** producing. **Title:** An idempotent producer that waits out a cut of over ten minutes can store records twice.

**What is left:** Once half of `producer.state.max.bytes` is used, a retry that comes over ten minutes after its original can fail with UNKNOWN_SERVER_ERROR. Java then stores its next batches twice. Raise the limit.

**Met:** in one fault.

**Test:** `retries-after-a-long-cut-are-stored-twice`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** Java has a delivery time-out of an hour, as [new-epoch-stores-twice](new-epoch-stores-twice.md) advises. The answers to five batches are lost, and it is cut off for eleven minutes. Others take 60% of a budget of 1 MB, and nobody is evicted.
The first retry fails with UNKNOWN_SERVER_ERROR, and the other four records are stored twice, in four runs of four. That breaks P12 and P13. Without the other producers all is well, and so it is on 0.5.0.
The case takes twelve minutes, and is listed only with `LONG_CASES=900`.

**The cause.** `thin_producers` forgets all but a producer's last batch after `RETRIED_FOR`, from half of the budget on, since "no stock client still retries a batch of this age". One with a long delivery time-out does, and so does librdkafka with `message.timeout.ms=0`.
The fix of [backdated-records-are-stored-twice](backdated-records-are-stored-twice.md) changed only the clock by which that age is told.

**A fix to try.** Keep each producer's last five batches until the budget is really short. Thin only those before them.
