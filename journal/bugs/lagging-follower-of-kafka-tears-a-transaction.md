# lagging-follower-of-kafka-tears-a-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** The followers of u lagged while a transaction over t and u committed. A forced promotion ended with 0, with the transaction in t and aborted in u. A source of Shoal tore one too.

**The cause.** The mirror took only a producer with something open for committing. But a leader takes a transaction for ended once its marker is appended, and the ends were high watermarks. The model had no followers.

**The fix.** Every producer that its coordinator calls committing counts, and no cut comes while a coordinator is silent. A round's second ends are the logs' ends, which shows the marker of a hidden producer too.

**The tests.** The case, and `cut-off-follower-tears-a-transaction`.
