# thinned-batch-passes-for-a-retry

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** Compaction thinned a producer's last batch, and the partition moved. Other records under that sequence, as KafkaJS sends them, were acknowledged and not stored.

**The cause.** The new copy had neither the original's checksum nor all its records, and went by the sequence alone.

**The fix.** [What is shown neither a retry nor new is refused](../batch-table.md), here with UNKNOWN_SERVER_ERROR.

**The test.** The case of this name.

**The cost.** A true retry fails there too, if it comes only after the compaction and the move.
