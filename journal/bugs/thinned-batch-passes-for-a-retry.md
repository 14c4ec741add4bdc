# thinned-batch-passes-for-a-retry

**Status:** open, no time. **Kind:** A.

**What is left:** After compaction and a move, other records under a used sequence are acknowledged and not stored.

**Met:** in rare faults.

**Test:** `thinned-batch-passes-for-a-retry`.

**Found by:** an independent check of 0.3.0.

- `thinned-batch-passes-for-a-retry`: Compaction thins a producer's last batch, and the partition moves. Other records then come with that sequence. On 0.3.0 it says: "the record is acknowledged, and is not in the log"

**Cause:** A batch with other records is acknowledged as a retry and never stored, if the leader has no checksum of the original and cannot compare it. That is a copy which got the batch after compaction had thinned it. KafkaJS sends such batches. P99 is listed as held.

**A fix to try:** Answer `Unknowable` there, as for every other original that cannot be compared. Better: send the checksums to new copies. Also compare the records when the 32-bit checksums match.

No fix has been tried.
