# concurrent-kafkajs-is-refused-for-good

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** A leadership moved while one send of an idempotent KafkaJS awaited its answer and another went to the new leader. Every later send to that partition failed.

**The cause.** KafkaJS subtracts a failed send's records from its sequence, whatever was stored since. It then stood inside an earlier batch, and it never takes a new epoch.

**The fix.** Once KafkaJS has been out of order for 3 s on one connection, its batch is stored if it is no retry and no sequence before it is missing. The wait lets the failed send come again first, and keeps a late copy out. A real gap is refused as before.

**The tests.** The case of this name, which failed before, and `a_producer_that_has_lost_count_goes_on_after_a_while_but_never_past_a_gap`.

**The cost.** That partition's sends wait for some seconds, and [one may fail](concurrent-kafkajs-stores-twice.md). If it happens to the producer again, they may fail for those seconds.
