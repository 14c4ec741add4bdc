# cold-partition-holds-up-a-gateways-fetch

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** With a store that took 6 s, each record of a live topic at another leader waited 8 to 15 s. A response with records is to wait for at most 1 s. 0.5.0 passes.

**The cause.** A hurried part without records still gets `GRACE_FOR_A_DISK`, and the gateway answers only once every part is settled.

**The fix.** A hurried fetch waits for the disk only as one with records does. And the gateway leaves a partition with KAFKA_STORAGE_ERROR out, unless all have failed.

**What failed.** With the first alone, live records still waited 6 to 10 s. The slow store's partition got that error, for which KafkaJS drops the whole response and backs off.

**The test.** The case of this name.

**The cost.** Beside a sound partition, KafkaJS is not told that another cannot be read. The brokers' status says so.
