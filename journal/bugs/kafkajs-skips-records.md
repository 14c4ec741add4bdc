# kafkajs-skips-records

**Status:** client's fault. **Kind:** A.

**Feature:** producing.

**What is left:** When a leader crashes, KafkaJS 2.2.4 can confirm a `send()` to several partitions that was stored only in part, if it is in a transaction, its request times out or some broker only ever gets one partition of a call.

**Met:** in one fault.

**Test:** `thinly-split-send-skips-records`, `split-sends-lose-records-in-crashes`.

**On Kafka:** `kafkajs-skips-records` lost 12 of 23,208 confirmed records on three brokers. Shoal's guard makes that case hold, and its thinly split form lost 2 of 40,812 on six.

**Remedy:** Use `@confluentinc/kafka-javascript` with idempotence. Or set `retry: { retries: 0 }` without idempotence and repeat failed calls, which loses nothing but can store records twice.

**Found by:** an independent check of `cfeff3c`.

A retry of `send()` leaves out every broker that has already answered (`producer/sendMessages.js`). Let partition 0 be at broker 1 and partition 1 at broker 2. Broker 1 stores its part. Broker 2 has handed partition 1 to broker 1, and
refuses. The retry finds that all its partitions are at a broker that has answered, sends nothing, and succeeds.

**The client is at fault.** The only answer that any broker gave about those records was an error, and the new leader never saw them. Three rolling restarts lost 4, 6 and 6 confirmed records on Shoal, and 2, 4 and 4 on Kafka 4.4.
One partition for each call lost nothing in eleven soaks.

**The fix.** A surviving broker [refuses the metadata that the retry needs](../split-sends.md), so the send fails. The tests are the case of this name, `split-sends-lose-records-in-crashes` and `crates/api/tests/api/split_sends.rs`.

**Why the rest stays.** No broker can see [a thin split](kafkajs-loses-records-in-a-rolling-restart.md). After a time-out, as when a machine loses power, the client retries without asking anybody.
Records without keys are also at risk in a retry that no move has caused, as after NOT_ENOUGH_REPLICAS. No fix of that was built. To fail such sends too would turn each passing refusal into an error, also for producers with keys, which lose nothing there.

**The remedies** are [shown on both brokers](../faults-of-clients.md#the-remedies).
