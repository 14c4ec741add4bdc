# idempotent-kafkajs-stands-still

**Status:** fixed. **Kind:** C.

**Found by:** the case `split-sends-lose-records-in-a-rolling-restart`.

**How it showed.** After a restart, every send of an idempotent producer with keys failed.

**The cause.** KafkaJS takes back the sequences of a request that fails, even of batches that were stored. Its next batch there had the same first sequence and another count, and was refused as out of order. That refusal made it take back the sequences of the other partitions too.

**The fix.** On a connection that [splits its sends](../split-sends.md), a batch that begins where the producer's last one began, and [shares no record](wide-sarama-stores-twice.md) with what it overlaps, is new.

**The tests.** That case, and `split_sends::more_records_under_the_sequence_of_a_failed_send_are_stored_once`.

**The cost.** Such a batch is compared with the stored ones. It is still refused if it shares a record with them, or they are gone. In the second case the producer may have to be made anew.
