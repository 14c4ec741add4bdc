# moved-coordinator-strands-librdkafka

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** A moved coordinator strands a librdkafka consumer.

**What is left:** If its coordinator moves while it waits for a transaction's offsets, a librdkafka consumer never fetches that partition. Restart it on NOT_COORDINATOR.

**Met:** in one fault.

**Test:** `moved-coordinator-strands-librdkafka`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The member got one NOT_COORDINATOR, kept its partition, and read nothing. Kafka fails too. It breaks P59.

**The cause,** by reading. librdkafka does not retry an OffsetFetch whose error comes without partitions.

**A fix to try.** List the partitions with UNSTABLE_OFFSET_COMMIT, which is as true.
