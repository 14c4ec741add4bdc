# mirror-drops-share-groups-in-silence

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.4.0, which moved from Kafka 4.4 as a user would.

**How it showed.** The source had a share group. `shoal mirror check` left it out, and `verify` said "Both sides are equal." Nor was a Streams group of the new protocol told that it must change it.

**The cause.** A share group has no commits, so it looked like an empty consumer group.

**The fix.** `check`, the start of a mirror and `verify` [name both kinds](../closing-kafka.md#what-a-mirror-does-not-copy). `verify` says that both sides are equal only if nothing differs.

**The tests.** The case failed before.
