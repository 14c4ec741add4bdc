# source-that-cannot-be-closed-keeps-late-writes

**Status:** open, no time. **Kind:** A.

**What is left:** What a forgotten client writes to Kafka after `mirror promote` stays there.

**Met:** in one fault.

**Test:** `source-that-cannot-be-closed-keeps-late-writes`.

**Found by:** reading, while its neighbours were fixed.

The same holds for a Shoal that [cannot be closed](promote-misses-a-slow-writer.md). The promotion looks again afterwards, and warns that the source is open. A later `verify` names such records. Only ACLs could stop them, which a Kafka may not have.
The promotion also goes by the high watermark, so it does not see writes with `acks=1` that Kafka takes below `min.insync.replicas`.

**How it showed.** Kafka acknowledged a write after the promotion, and the promoted topic did not get it.
