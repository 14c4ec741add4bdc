# kafkajs-skips-records

**Status:** open, tried. **Kind:** A.

**What is left:** When a leader crashes, KafkaJS 2.2.4 can confirm a `send()` to several partitions although no broker accepted some of its records. Write to one partition in each call.

**Met:** in one fault.

**Test:** `kafkajs-skips-records`.

**Found by:** an independent check of `cfeff3c`.

A retry of `send()` leaves out every broker that has already answered (`producer/sendMessages.js`). Let partition 0 be at broker 1 and partition 1 at broker 2. Broker 1 stores its part. Broker 2 has handed partition 1 to broker 1, and
refuses. The retry finds that all its partitions are at a broker that has answered, sends nothing, and succeeds.

**The client is at fault.** The only answer that any broker gave about those records was an error, and the new leader never saw them. Three rolling restarts lost 4, 6 and 6 confirmed records on Shoal, and 2, 4 and 4 on Kafka 4.4.
One partition for each call lost nothing in eleven soaks.

[A guard for hand-overs](kafkajs-loses-records-in-a-rolling-restart.md) was tried, and undone. It did nothing for a crash, since the successor has answered its own part before anybody knows of that.
With it in place, six kills lost 2 of 125,028 confirmed records.
