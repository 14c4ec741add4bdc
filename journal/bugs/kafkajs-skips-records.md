# kafkajs-skips-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of `cfeff3c`.

A retry of `send()` leaves out every broker that has already answered (`producer/sendMessages.js`). Let partition 0 be at broker 1 and partition 1 at broker 2. Broker 1 stores its part. Broker 2 has handed partition 1 to broker 1, and
refuses. The retry finds that all its partitions are at a broker that has answered, sends nothing, and succeeds.

**The client is at fault.** The only answer that any broker gave about those records was an error, and the new leader never saw them. Three rolling restarts lost 4, 6 and 6 confirmed records on Shoal, and 2, 4 and 4 on Kafka 4.4.
One partition for each call lost nothing in eleven soaks.

**The fix.** From cluster version 13 KafkaJS is shown [one gateway](../gateway.md), so no send is split. If that broker dies, the whole send is repeated at the next. [One rare way to split a send is left](send-to-two-topics-straddles-two-gateways.md).

**What failed.** In 0.4.0 and 0.5.0 a survivor [refused the metadata that the retry needs](../split-sends.md). It could not see a thin split, and after a time-out the client retries without asking anybody.

**The tests.** `keyless-kafkajs-loses-records` and `one-move-tears-a-thinly-split-send` failed in every run before. The crashes are in the case of this name, `thinly-split-send-skips-records`, `split-sends-lose-records-in-crashes` and `stock-kafkajs-in-exact-histories`.
