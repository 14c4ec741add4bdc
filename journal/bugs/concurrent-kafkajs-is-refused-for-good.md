# concurrent-kafkajs-is-refused-for-good

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**The cause.** KafkaJS subtracts a failed send's records from its sequence, whatever was stored since. It then stands inside an earlier batch, and it never takes a new epoch.

**What failed.** 460438ff stored such a batch once its producer had been out of order for 3 s. The case held, but [Sarama then stored records twice](named-sarama-stores-twice.md), which is worse than a send that fails. So we undid it.

**The fix.** Only KafkaJS is shown a gateway and writes in version 7, so Sarama no longer passes for it. Once a gateway has seen a producer fail at one sequence for 30 s, the leader takes its batch there, unless that shares a record with any remembered batch.
By then the sends that were under way have had their retries. Until then the error is one that it retries.

**The tests.** The case, and `a_producer_that_has_lost_count_goes_on_after_half_a_minute_but_repeats_no_record`.

**What failed.** With the 30 s alone the case still failed, since the gap was called final after 10 s.

**The cost.** Sends to that partition wait or fail for 30 s. A batch with a record that equals a recent one is still refused, and the next is taken.
