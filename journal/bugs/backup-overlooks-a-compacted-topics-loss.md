# backup-overlooks-a-compacted-topics-loss

**Status:** partly fixed. **Kind:** A.

**What is left:** A backup misses a compacted topic's loss if the topic has grown again.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0.

- `backup-overlooks-a-compacted-topics-loss`: N78. The only disk of a compacted topic is lost, and a leader is forced. In the control the topic is not compacted. On 0.3.0 it says: "the cluster has lost 100 records of the last backup, and the next says: Copied 72 B in 75.7ms. Backup 2-6c15e6ab holds 72 B in 1 partition. Deleted 1 older backup."

**Cause.** `begin_logs` starts a compacted topic afresh, so nothing is compared with the last backup.

**Fix.** Keep the last end and digest for the comparison.

**Fix:** A partition that is copied afresh is first compared with the last backup's end and last batch. That misses a loss only if the partition has since grown past that end, and compaction or retention has removed the batch there.

The cases above are its tests.
