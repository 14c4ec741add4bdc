# kafka-without-topic-ids-is-promoted-empty

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** Kafka without topic ids is promoted empty.

**What is left:** Of a Kafka whose `inter.broker.protocol.version` is below 2.8 only one topic is copied, and a forced promotion says that all is here.

**Met:** in one fault.

**Test:** `kafka-without-topic-ids-is-promoted-empty`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Two of three topics were empty. It breaks M6, N80.

**The cause,** by reading. Every topic has the nil id, and the mirror goes by ids.

**A fix to try.** Refuse nil or repeated ids.
