# copy-of-a-standby-of-kafka-fails

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** Four producers of librdkafka committed at one Kafka broker, which had a standby. Each `mirror --once` from that standby ended with 1. It was a regression of [the doubt about Kafka's clocks](kafkas-older-markers-are-tied-by-clocks.md), and in no release.

**The cause.** Busy producers keep that doubt alive. A copy takes over its source's doubts, and a single copy failed for any of them.

**The fix.** This doubt is taken over under a name of its own, `doubt/torn/guessed/inherited`, so that it hides no other along a chain of standbys. A single copy only warns of it, as a backup does. The copy keeps the note, and its promotions heed it as before.

**The test.** The case failed before.

**The cost.** If Kafka's clocks do disagree, such a copy may have a transaction in part, with a warning but exit code 0.
