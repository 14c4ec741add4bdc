# tombstone-goes-within-the-lag

**Status:** open, no time. **Kind:** A.

**What is left:** If `min.compaction.lag.ms` is raised after a tombstone was first compacted, the tombstone is still purged after `delete.retention.ms`, though it is younger than the new lag. No value is lost, but a slow consumer may miss the deletion. Raise `delete.retention.ms` together with the lag. `a_tombstone_outlasts_a_lag_that_was_raised_after_its_first_pass` is expected to fail.

A fresh seed found it: 78023879 at `806633e`. A tombstone was written under a lag of zero. The lag was then raised to an hour, `delete.retention.ms` was lowered to a second, and 31 s after its writing the tombstone was gone.
The cause is inferred from the seed's settings and was not traced: a tombstone's life begins with its first pass, and the purge asks only whether that life is over.

No fix was tried. To wait for the longer of the two settings would be simple, but it would keep every tombstone for twice the lag. The purge should rather look at the age of the records.
