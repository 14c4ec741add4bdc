# kafkajs-loses-records-in-a-rolling-restart

**Status:** client's fault. **Kind:** A.

**Feature:** producing.

**What is left:** In a rolling restart, KafkaJS can confirm a `send()` of which a part was refused, if it is in a transaction, or some broker only ever gets one partition of a call.

**Met:** in one fault.

**Test:** `one-move-tears-a-thinly-split-send`, `split-sends-lose-records-in-a-rolling-restart`, `thinly-split-send-loses-records`, `kafkajs-commits-half-a-split-send`, `stock-kafkajs-in-exact-histories`.

**On Kafka:** `thinly-split-send-loses-records` lost 4 of 40,056 confirmed records, and 5 of 22,278 on Shoal. In `kafkajs-commits-half-a-split-send` 6 of 12 transactions lacked a record, and 12 on Shoal.

**Remedy:** Use `@confluentinc/kafka-javascript` with idempotence. Or set `retry: { retries: 0 }` without idempotence and repeat failed calls, which loses nothing but can store records twice.

**Found by:** an independent check of 0.3.0.

**How it showed.** Six clean restarts lost 4 of 57,000 confirmed records.

**The cause.** [KafkaJS's retry leaves out every broker that has answered](kafkajs-skips-records.md), even the new leader of the refused part.

**The fix.** [Such a send now fails](../split-sends.md), and the next one goes to the new leader. An earlier attempt [lost more, and was undone](reminder-makes-kafkajs-lose-records.md).

**The tests.** The case of this name, `idempotent-kafkajs-skips-records`, `split-sends-lose-records-in-a-rolling-restart` and `crates/api/tests/api/split_sends.rs`.

**The cost.** Whenever leaders of its topic move, about one send of such a producer fails, along with those that run beside it. Its application must repeat them.
If it renews its metadata within five minutes of a move, each broker may fail up to three more.

**Why the rest stays.** A broker that gets one partition in each request sees the same bytes from a producer that is safe. To fail its sends too would break applications that lose nothing today.

**Not explained.** `split-sends-lose-records-in-a-rolling-restart`, which is to hold, failed once beside many builds before release 0.4.0. A producer without idempotence or keys, with parallel sends, lost 2 confirmed records. Four later runs held. It may have been [kafkajs-with-new-connections-loses-records](kafkajs-with-new-connections-loses-records.md).
It was not only that. Before release 0.5.0 that case and `split-sends-lose-records-in-crashes` each failed once, of ten runs together, and the same kind of producer lost one confirmed record. We did not trace it, so the guard is not to be relied on.

**The remedies** are [shown on both brokers](../faults-of-clients.md#the-remedies).
