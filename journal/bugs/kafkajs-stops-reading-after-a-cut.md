# kafkajs-stops-reading-after-a-cut

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** Consumers of KafkaJS started through two brokers that were cut off. A quarter read nothing 50 s after the cut had ended.

**The cause.** It came from [naming no leader without an error](kafkajs-is-shut-out-without-a-controller.md). KafkaJS keeps such an answer, and fetches the partition from nobody.

**The fix.** A client that names no software is told the leader on record, whose refusal makes it ask again.

**The tests.** The case `kafkajs-stops-reading-after-a-cut`, which failed before.

**The cost.** None that a user meets.
