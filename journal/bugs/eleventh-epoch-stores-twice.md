# eleventh-epoch-stores-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** As [new-epoch-stores-twice](new-epoch-stores-twice.md), but the producer keeps writing to the topic that takes no writes. The record is stored twice, and confirmed.

**The cause.** `EPOCHS_IN_DOUBT` (`replication/src/leader/retries.rs`) takes each epoch for one refusal. But librdkafka also takes one in each second in which any record times out.

**The fix.** There is no limit on epochs any more.

**The tests.** The case, and `a_new_epoch_that_begins_with_a_record_of_the_last_is_refused_and_an_equal_one_of_another_time_is_stored`.

**The cost.** In this history librdkafka then ends with a fatal `_INCONSISTENT`, since it cannot rebuild a batch for the stopped topic. That was so in every run, and the case bears it. The producer must be made anew, where it used to store the record twice in silence.
An application that repeats a stored record with its timestamp is refused until that producer has stored another in the partition.
