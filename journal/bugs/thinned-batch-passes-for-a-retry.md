# thinned-batch-passes-for-a-retry

**Status:** partly fixed. **Kind:** A.

**What is left:** After compaction and a move, other records under a used sequence are acknowledged and not stored, if they also have its timestamp to the millisecond. That takes KafkaJS, and an application that sets its own timestamps.

**Met:** in rare faults.

**Test:** `thinned-batch-of-the-same-date-passes-for-a-retry`.

**Found by:** an independent check of 0.3.0.

**How it showed.** Compaction thinned a producer's last batch, and the partition moved. Other records under that sequence, as KafkaJS sends them, were acknowledged and not stored.

**The cause.** The new copy had neither the original's checksum nor all its records, and went by the sequence alone.

**The fix.** Such a batch is [a retry](../batch-table.md) only if it has the original's date, and agrees with every record that is left. Any other gets UNKNOWN_SERVER_ERROR.

**What failed.** The first fix refused them all. Seed 858 then had a true retry fail for good, after two failovers. To close the rest, a leader must send its checksums to a copy that catches up, which takes a new message and a new change of a log.

**The tests.** The case of this name, and the seeds.

**The cost.** A true retry that is dated anew fails there.
