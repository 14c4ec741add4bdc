# evicted-transactional-id-is-refused-at-every-start

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** After a flood of producers, eight runs in a row of a job with a transactional id failed with UNKNOWN_SERVER_ERROR.

**The cause.** The id keeps its producer id, and a log compares an evicted producer's epoch with the highest of all that it has evicted.

**The fix.** A log's open transactions and last markers are not evicted with the sequences. A transaction's first batch is [taken](../batch-table.md) if no earlier transaction can have written in its epoch.
That is always so in the implicit flow. In the explicit flow the producer's last marker shows it, or the leader has seen the epoch begin. Where neither does, the refused run leaves both for the next.

**The tests.** The case of this name, and `an_evicted_producer_can_begin_a_new_epoch_but_not_repeat_an_old_one`.

**The cost.** None.
