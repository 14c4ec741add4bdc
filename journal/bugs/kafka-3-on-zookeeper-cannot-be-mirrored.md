# kafka-3-on-zookeeper-cannot-be-mirrored

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** Kafka 3.4 and later on ZooKeeper cannot be mirrored, nor can Kafka before 3.5 on KRaft. Nothing was copied, though the check said "Nothing will differ". It broke N80.

**The cause.** The mirror told Kafka from Shoal by whether a broker lists Envelope. On ZooKeeper, 3.4 to 3.9 list it, and hang up. Early KRaft also lacks the request for users.

**The fix.** The client drops Envelope from the list of a broker that takes LeaderAndIsr, which only one on ZooKeeper does. A mark of Shoal's own would not do, since its earlier releases are sources too. A missing request for users means that there are none.

The first try left 3.0 on KRaft failing: it lists Envelope too, and answers with UNSUPPORTED_VERSION. That now counts as not listed.

**The tests.** The case, which CI runs, and `early-kraft-cannot-be-mirrored`.

**The cost.** None.
