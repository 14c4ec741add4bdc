# topic-that-grows-while-a-static-leader-restarts-is-not-read

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** Partitions that are added while a classic group's static leader restarts get no owner.

**What is left:** If a topic grows while the static member that leads a classic group is away, and that is back within its session, nobody reads the new partitions until the next rebalance. Have any member join or leave, or use `group.protocol=consumer`.

**Met:** in one fault.

**Test:** `topic-that-grows-while-a-static-leader-restarts-is-not-read`, `topic-that-grows-while-a-static-java-restarts-is-not-read`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** A static member closes, its topic gets another partition, and it starts again. A minute later nobody has read that partition. It is so for one member of librdkafka, and for two of Java. Kafka 4.4 fails in the same way.
It breaks P16: a restart may cost only time, and this wait has no end. Retention can delete the unread records meanwhile.

**The cause.** Only the group's leader asks for a rebalance when a topic grows. In `Classic::join` its successor `fits_its_place`, and takes the old assignment. It has never seen the smaller topic, so it notices no change.
[A restart amid a handover](static-member-that-restarts-amid-a-handover-orphans-partitions.md) left partitions without an owner in a like way.

**A fix to try.** Rebalance when a static leader returns, if a partition of a subscribed topic is in no member's assignment.
