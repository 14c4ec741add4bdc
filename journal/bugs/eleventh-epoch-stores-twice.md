# eleventh-epoch-stores-twice

**Status:** open, no time. **Kind:** B.

**Feature:** producing. **Title:** A producer that takes over ten epochs stores a record twice.

**What is left:** If an answer is lost, and other records of an idempotent librdkafka time out for over 10 s before it can ask again, its record is stored twice. Set `message.timeout.ms=0`.

**Met:** in rare faults.

**Test:** `eleventh_epoch_stores_twice`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** As [new-epoch-stores-twice](new-epoch-stores-twice.md), but the producer keeps writing to the topic that takes no writes. The record is stored twice, and confirmed.

**The cause.** `EPOCHS_IN_DOUBT` (`replication/src/leader/retries.rs`) takes each epoch for one refusal. But librdkafka also takes one in each second in which any record times out.
