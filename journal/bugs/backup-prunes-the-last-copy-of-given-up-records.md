# backup-prunes-the-last-copy-of-given-up-records

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** A backup overlooks the records that a compacted topic has given up.

**What is left:** After damaged records of a compacted topic are given up, the next backup succeeds without them, and `--keep` deletes the backup that has their last copy. Restore or copy that backup before you set `unclean.record.skip.enable`.

**Met:** in rare faults.

**Test:** `backup-prunes-the-last-copy-of-given-up-records`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** A compacted topic of one replica is backed up. A record in the middle of its log is then damaged, and given up as the runbook says. The next `shoal backup --keep 1` ends with 0, warns of nothing, and deletes the first backup.
The guide promises that a backup fails if the cluster has lost records that the last one has. A topic that is not compacted keeps the record in every later backup.

**The cause.** A compacted partition is copied afresh. `Cluster::has_lost` (`mirror/src/backup/inheriting.rs`) compares only the end of the last epoch and the last batch, so it sees no loss before those.
By reading, the same holds for any partition that is copied afresh because an object of it is damaged.

**A fix to try.** When a fresh copy meets a placeholder at offsets at which the last backup has records, fail and name `--full`, or take those batches from the last backup.
