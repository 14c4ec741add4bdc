# steady-producers-of-the-brief-are-refused

**Status:** open, no time. **Kind:** B.

**Feature:** producing. **Title:** Thousands of steady producers fill the default budget.

**What is left:** About 2,500 idempotent producers on each of a broker's 400 replicas fill `producer.state.max.bytes`. New writes then fail for good, and librdkafka can store records twice. Raise that setting.

**Met:** in one fault.

**Test:** `steady-producers-of-the-brief-are-refused`.

**Found by:** an independent check of 0.5.0.

**How it showed.** With 4,000 producers and no fault, stock Java failed 8% of its sends. In a smaller run with kills, librdkafka stored records twice and out of order. It breaks N2, P59.

**The cause,** by reading. `Evicted::may_hold_sequence` keeps one highest sequence for all evicted producers of an owner, so a steady producer's next batch looks like a retry.

**A fix to try.** Shrink a producer's state before evicting it, and size the default for the brief.
