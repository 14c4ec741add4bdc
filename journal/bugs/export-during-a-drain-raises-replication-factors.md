# export-during-a-drain-raises-replication-factors

**Status:** fixed. **Kind:** B.

**The bug,** in 0.5.0. `shoal export` can write too high a replication factor while replicas move, and leave out a new topic while a broker is cut off.

**Found by:** an independent check of 0.5.0.

**How it showed.** Two of 4 to 10 exports said 4 for topics of 3. Two of six lacked a confirmed topic, and ended with 0. It breaks Q48.

**The cause.** It asked for the moves, the list of topics and each topic apart, of different brokers and at different times.

**The fix.** One question, which a broker answers from one image after a read index. `diff` and `apply` use it too.

**The test.** The cases `export-leaves-out-a-topic-while-a-broker-is-cut-off` and `export-during-a-drain-raises-replication-factors`, which fail on 0.5.0.

**The cost.** The three commands need a broker of this release. They took three requests for each topic, and now take one in all.
