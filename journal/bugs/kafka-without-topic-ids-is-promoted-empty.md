# kafka-without-topic-ids-is-promoted-empty

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** Of a Kafka whose `inter.broker.protocol.version` is below 2.8 only one topic is copied, and a forced promotion says that all is here. Two of three topics were empty. It broke M6, N80.

**The cause.** All that a mirror knows of a topic goes by its id at the source, and such a Kafka gives every topic the nil id.

**The fix.** `Cluster::catalog` refuses an id that is nil or repeated, and every command reads the catalog before it makes anything.

**The tests.** The case.

**The cost.** Such a Kafka must first get `inter.broker.protocol.version=2.8`.
