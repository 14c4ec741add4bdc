# source-that-cannot-be-closed-keeps-late-writes

**Status:** open, tried. **Kind:** A.

**What is left:** What a forgotten client writes to Kafka after `mirror promote` stays there.

**Met:** in one fault.

**Test:** `source-that-cannot-be-closed-keeps-late-writes`.

**Found by:** reading, while its neighbours were fixed.

The same holds for a Shoal that [cannot be closed](promote-misses-a-slow-writer.md). The promotion looks again afterwards, and warns that the source is open. A later `verify` names such records.

**How it showed.** Kafka acknowledged a write after the promotion, and the promoted topic did not get it.

**What was fixed.** The promotion went by the high watermark, so it left behind writes with `acks=1` that Kafka had taken below `min.insync.replicas`. It now asks for the logs' real ends too, and waits or refuses. `promotion-leaves-what-kafka-does-not-serve-yet` failed before.

**What was tried.** Two topic configs, on one broker of Kafka 4.4. With `min.insync.replicas=99` it still took every write. With `max.message.bytes=0` it refused them all, but still took commits.
The promotion does not set that: Kafka is promised to be only read, and the mirror's user has no right to change it. A Kafka that is only read cannot know of the promotion. The guide now gives that config to the operator.
