# kafkajs-passes-the-admission-of-writes

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** Overload by KafkaJS still becomes a storm of retries.

**What is left:** If producers of KafkaJS offer more than a leader's link can carry, under a third of that gets through. Sends fail, and those without idempotence are stored several times. Set quotas.

**Met:** in overload.

**Test:** `kafkajs-passes-the-admission-of-writes`.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** Eighteen producers each had eight sends of 200 KB under way to one partition, among six brokers with uplinks of 40 Mbit/s. In three runs 0.07 to 0.29 of the link's limit was confirmed, over 100 sends failed, and the log had more repeats than records.
With one send each it holds. 0.5.0 has it too, with 0.31 and 0.35, but with far fewer repeats. That breaks P62.

**The cause.** By reading, a write in a tunnel never waits for [its followers' accounts](../admission-by-delivery.md), which only the scheduler of sockets asks. The leader takes 4 MiB from each gateway.
The gateway fails the write after 4.5 s, even while its partition makes progress, and sends more, although the batch stays in the log.

**A fix to try:** Hold a tunnel's writes back by the same accounts, and let a passed-on write wait for its own time-out while its leader reports progress.
