# two-cut-off-brokers-keep-their-producers

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** Two brokers of five that shared a partition were cut off together. Java's producer and consumer stayed with the old leader until the cut ended.

**The cause.** A broker counted as cut off only if it heard no controller and no peer at all. With one peer it answered Metadata from its old image for ever.

**The fix.** Such a broker cannot tell a cut from a lost majority, in which some partitions must go on (P29), so it cannot turn all clients away. For its own partitions that need a silent peer it answers NOT_LEADER_OR_FOLLOWER and names no leader, and it closes a connection at its sixth question. The first try left the refusal at REQUEST_TIMED_OUT, after which neither Java nor librdkafka asks for metadata at all. Closing alone was not tried: Java connects to a leader again before its next question is due. A peer whose process has ended does not count, so what survivors hold can still be read.

**The tests.** The cases `two-cut-off-brokers-keep-their-producers` and `deposed-leader-keeps-a-session-at-its-old-end`, which failed before. [Some clients left only by chance](client-of-a-whole-minority-stays.md).

**The cost.** Without a controller, a partition that needs a silent replica cannot be read either.
