# kafkajs-loses-records-in-a-rolling-restart

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** Six clean restarts lost 4 of 57,000 confirmed records.

**The cause.** [KafkaJS's retry leaves out every broker that has answered](kafkajs-skips-records.md), even the new leader of the refused part.

**The fix.** From cluster version 13 KafkaJS is shown [one gateway](../gateway.md), so no send is split. [One rare way to split a send is left](send-to-two-topics-straddles-two-gateways.md).

**What failed.** [Reminding the new leader](reminder-makes-kafkajs-lose-records.md) lost more, and was undone. Releases 0.4.0 and 0.5.0 [failed the sends that they saw to be split](../split-sends.md), and still do so until the version is raised.
That could not see a send with one partition at some broker, and left transactions alone: one move tore 12 of 12. On two crowded cores `split-sends-lose-records-in-a-rolling-restart`, which it was to cure, lost 8 to 43 records in five runs of seven. We never traced those.

**On Kafka,** `thinly-split-send-loses-records` lost 4 of 40,056 confirmed records.

**The tests.** `one-move-tears-a-thinly-split-send` and `kafkajs-commits-half-a-split-send` failed in every run before. See also `thinly-split-send-loses-records`, `stock-kafkajs-in-exact-histories` and `crates/api/tests/api/gateway.rs`.

**The cost** is [a second hop for most of KafkaJS's traffic](../gateway.md#what-it-costs).
