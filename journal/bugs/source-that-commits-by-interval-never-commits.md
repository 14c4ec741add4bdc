# source-that-commits-by-interval-never-commits

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** A source of Connect that commits by interval never commits.

**What is left:** With `transaction.boundary=interval` and default time-outs, every task of a source fails. Keep the interval below `transaction.timeout.ms`.

**Met:** in one fault.

**Test:** `source-that-commits-by-interval-never-commits`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Four tasks failed with nothing committed, and again after a restart. It holds on Kafka, which looks for overdue transactions every 10 s. It breaks P59, Q14.

**The cause,** by reading. `Shard::change` and `Shard::ring` abort at the very moment of the time-out.

**A fix to try.** Give a producer that has written lately a bounded grace.
