# oversized-record-stalls-its-producer

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.4.0.

**How it showed.** An idempotent Java producer had a `batch.size` above its topic's limit. After one record failed for good, those behind it sometimes waited 12 s. On Kafka the longest wait was 1.2 s.

**The cause,** from the client's log. After a batch fails for good, Java takes a new epoch and renumbers its batches, even one in flight. That one is then confirmed under its old numbers, so the new epoch begins with a gap that nothing fills.
The broker [called the gap retriable](young-gap.md) for 10 s.

**The fix.** Once a connection of Java has had a batch refused for good, that producer is told of each gap at once, as by Kafka. Java takes a new epoch only for a gap before its earliest batch. librdkafka does not tell those apart, so it still waits.

**A wrong guess.** We expected the gap at the refused batch's own sequence. A rule for only that place would have missed it.

**The tests.** The case of this name, which depends on a race and failed in one of two runs on 0.4.0, and `java_is_told_of_a_gap_at_once_after_a_batch_was_refused_for_good`.
