# thinned-batch-passes-for-a-retry

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** Compaction thinned a producer's last batch, and the partition moved. Other records under that sequence, as KafkaJS sends them, were acknowledged and not stored.

**The cause.** The new copy had neither the original's checksum nor all its records, and went by the sequence alone.

**The fix.** From cluster version 11 a leader sends its checksums along with thinned batches, and the copy stores them. A batch that [cannot be compared](../batch-table.md) gets UNKNOWN_SERVER_ERROR.
Until that version is raised, one that has the original's date and agrees with every record that is left is a retry.

**What failed.** The first fix refused them all without sending checksums. Seed 858 then had a true retry fail for good, after two failovers. The second went by the date, which an application may set itself.

**The tests.** The case of this name, `thinned-batch-of-the-same-date-passes-for-a-retry`, `retry-of-a-thinned-batch-fails-after-a-move`, and the seeds.

**The cost.** A new message and a new change of a log. A true retry fails there if it is dated anew, or if the copy was made before the version was raised.
