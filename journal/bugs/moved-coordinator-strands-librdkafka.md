# moved-coordinator-strands-librdkafka

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** A member waited for a transaction's offsets, and its coordinator moved. It got one NOT_COORDINATOR, kept its partition, and read nothing. Kafka fails too.

**The cause.** Librdkafka looks for its coordinator after that error, but does not repeat the OffsetFetch. It repeats one in which a partition is unstable.

**The fix.** For librdkafka, an answer with a passing error lists each partition that was asked for, with UNSTABLE_OFFSET_COMMIT. The group keeps its own error, so the client does both.
That alone would have made it [skip records](waiting-librdkafka-forgets-its-commit.md), so the offset beside the error matters too.

**The tests.** The case, and `librdkafka_is_told_to_ask_again_for_each_partition_when_its_coordinator_has_moved`.

**The cost.** One more answer that differs from Kafka's.
