# lagging-follower-of-kafka-hides-confirmed-output

**Status:** fixed. **Kind:** A.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** Kafka confirmed output with `acks=1` while its followers lagged, and the group committed. A forced promotion had that commit and none of the output.

**The cause.** A cut waited only for the high watermarks.

**The fix.** It waits for the logs' ends.

**The test.** The case.
