# backdated-records-are-stored-twice

**Status:** open. **Kind:** B.

**Feature:** producing. **Title:** An idempotent producer that dates its records in the past can store them twice in a failover.

**What is left:** Once half of `producer.state.max.bytes` is used, the retries of a producer whose timestamps are over ten minutes old can fail with UNKNOWN_SERVER_ERROR. Java then stores its next batches twice. Raise the limit, or use LogAppendTime.

**Met:** in one fault.

**Test:** `backdated-records-are-stored-twice`, `backdated-retries-are-refused`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** A steady producer dates its records eleven minutes back, as one does that sends the times of events, or replays a topic. Others take 60% of the budget, and nobody is evicted.
The answers to five batches are lost, and the leader dies. Java 4.4 with its defaults fails the first with UNKNOWN_SERVER_ERROR, takes a new epoch, and stores the other four twice. librdkafka fails four writes that are stored.
That breaks P12, P13 and P15. With records that are five minutes old all is well, and so it is on 0.5.0. The cases lower the budget to 1 MB. By calculation, the brief's 4,000 producers on 400 replicas pass half of the default after one change of leaders.

**The cause.** `Producers::forget_old_batches` (`storage/src/log/producers.rs`) takes a batch's age from its timestamp, which is the client's. So a batch that was written a second ago is too old to be retried.
`thin_producers` calls it from half of the budget on, for producers of every tier.

**A fix to try.** Go by when the log got the batch, which its arrivals tell.
