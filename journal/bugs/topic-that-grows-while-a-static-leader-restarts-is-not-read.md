# topic-that-grows-while-a-static-leader-restarts-is-not-read

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** The static leader of a classic group closed, its topic grew, and it came back within its session. A minute later nobody read the new partition, with librdkafka and with Java. Kafka 4.4 fails too.

**The cause.** Only the leader watches topics grow. Its successor took the old assignment with no rebalance, and had never seen the old count. It is the sibling of [the restart amid a handover](static-member-that-restarts-amid-a-handover-orphans-partitions.md).

**The fix.** The leader's successor begins a rebalance if a subscribed partition is in no assignment (`Classic::leaves_partitions_out`). That reads every member's assignment, so it is not asked for the others.

**The tests.** The case, `topic-that-grows-while-a-static-java-restarts-is-not-read`, and `a_static_leader_that_restarts_assigns_anew_if_a_topic_has_grown_meanwhile`.

**The cost.** A group whose assignor leaves partitions out on purpose rebalances whenever its leader restarts.
