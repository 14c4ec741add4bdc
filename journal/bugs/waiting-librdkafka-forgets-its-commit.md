# waiting-librdkafka-forgets-its-commit

**Status:** fixed. **Kind:** A.

**Found by:** reading librdkafka, while [moved-coordinator-strands-librdkafka](moved-coordinator-strands-librdkafka.md) was fixed.

**How it showed.** No fault is needed. A consumer waits for the offsets of an open transaction, and is given a further partition, as in any incremental rebalance. Its group had committed 4, and it went on at 10, the end of the log. Kafka 4.4 fails in the same way.

**The cause** is the client's. Once its assignment has changed, it does not repeat the refused OffsetFetch, but puts the partition back among the pending ones, with the offset that came beside the error. That is -1, which means no commit, so `auto.offset.reset` decides.

**The fix.** Beside UNSTABLE_OFFSET_COMMIT, librdkafka is given -1000, its own `RD_KAFKA_OFFSET_STORED`. It then asks again. The protocol gives that field no meaning beside an error.

**The tests.** The case, and `librdkafka_gets_no_offset_beside_an_open_transactions_that_it_would_take_for_no_commit`.

**The cost.** Its admin client shows -1000 beside that error. A wrapper that hides the library's name is not helped.
