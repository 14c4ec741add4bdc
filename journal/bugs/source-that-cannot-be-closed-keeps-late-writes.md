# source-that-cannot-be-closed-keeps-late-writes

**Status:** fixed. **Kind:** A.

**Found by:** reading, while its neighbours were fixed.

**How it showed.** Kafka acknowledged a write after the promotion, and the promoted topic did not get it. The same held for a Shoal that [could not be closed](promote-misses-a-slow-writer.md). The promotion only warned.

**The cause.** A Kafka that is only read cannot know of the promotion.

**The fix.** The promotion [closes Kafka's topics by two configs](../closing-kafka.md), and looks again. It refuses any source that it cannot close, unless `--leave-source-open` accepts that late writes stay behind.

An earlier fix stays. The promotion went by the high watermark, so it left behind writes with `acks=1` that Kafka had taken below `min.insync.replicas`. It asks for the logs' real ends too, and waits or refuses.

**The tests.** The case, `closed-kafka-refuses-every-record-until-it-is-reopened`, `kafka-that-cannot-be-closed-is-left-open-only-on-request` and `promotion-leaves-what-kafka-does-not-serve-yet` failed before.

**The cost.** The mirror's user needs AlterConfigs on the topics at Kafka.
