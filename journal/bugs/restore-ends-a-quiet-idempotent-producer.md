# restore-ends-a-quiet-idempotent-producer

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** It took no fault. A topic was deleted and restored in a cluster in use. A producer that had written before and after the backup got OUT_OF_ORDER_SEQUENCE_NUMBER, which is fatal in librdkafka.

**The cause.** The restored log knew the producer as of the backup, and its next sequence lay beyond that.

**The fix.** In a restored topic, a producer whose last batch is from before the promotion counts as forgotten for batches that lie ahead of it. So it goes on from its earliest batch, once it has sent that twice. Retries of restored batches are still recognised.

**The tests.** The case, and `a_producer_that_has_got_past_its_backup_goes_on_in_the_restored_topic_from_its_earliest_batch`.

**The cost.** Its first write takes one retry. It is not told that its writes after the backup are gone, which the operator was.
