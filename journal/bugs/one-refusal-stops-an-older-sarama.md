# one-refusal-stops-an-older-sarama

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** After a few records that were too large, an idempotent producer of Sarama 1.45 failed a large part of all later ones with REQUEST_TIMED_OUT, without end.

**The cause.** It takes a new epoch for each failed record, and sends those that it has numbered already under that. Nothing can fill their gaps. A young gap was answered as retriable, so they lingered, more were numbered meanwhile, and each failure began another epoch.

**The fix.** A gap in a later epoch than the first is OUT_OF_ORDER_SEQUENCE_NUMBER at once, as in Kafka. That holds outside transactions, up to version 7 of Produce, for Sarama and for a connection that has not asked for versions. To refuse only used sequences at once needed no guess about the client, and was tried: about two records of three still failed.

**The tests.** The case of this name, which failed before, and `a_gap_in_a_later_epoch_of_an_older_sarama_is_final_at_once`.

**The cost.** Once such a producer has failed a record, a failover can fail the batch behind a refused one, as in Kafka.
