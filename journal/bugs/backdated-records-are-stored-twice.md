# backdated-records-are-stored-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** A steady producer dates its records eleven minutes back, as one does that sends the times of events, or replays a topic. Others take 60% of the budget, and nobody is evicted.
The answers to five batches are lost, and the leader dies. Java 4.4 with its defaults fails the first with UNKNOWN_SERVER_ERROR, takes a new epoch, and stores the other four twice. librdkafka fails four writes that are stored.
That breaks P12, P13 and P15. With records that are five minutes old all is well, and so it is on 0.5.0. The cases lower the budget to 1 MB. By calculation, the brief's 4,000 producers on 400 replicas pass half of the default after one change of leaders.

**The cause.** `Producers::forget_old_batches` (`storage/src/log/producers.rs`) takes a batch's age from its timestamp, which is the client's. So a batch that was written a second ago is too old to be retried.
`thin_producers` calls it from half of the budget on, for producers of every tier.

**The fix.** A log notes its committed end when it is asked to thin its producers, and ten minutes of uptime later forgets the batches before that. No client's time has a say.
The log's arrivals, which the finder suggested, are kept only until a batch has its segment.

**The tests.** `batches_of_earlier_leaders_grow_old_by_the_logs_own_clock_and_the_last_five_never`, which fails if timestamps decide, and the cases `backdated-records-are-stored-twice` and `backdated-retries-are-refused`.

**The cost.** The first memory comes free ten minutes after half of the budget is used, or after a restart, and no longer at once. No release had this bug.
