# backup-amid-a-move-raises-the-replication-factor

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** A topic whose partitions were all moving during the backup is restored with a replica too many. A topic of one partition and three replicas is backed up during `shoal topic move`. The restore says "Nothing will differ", and gives it four.

**The cause.** Metadata lists both the replicas that leave and those that arrive.

**The fix.** A backup, and a mirror that is about to make a copy, also list the moves, and count each partition's destination.

**The tests.** The case.

**The cost.** Two requests. If the controller does not tell its moves within 3 s, the count is as before.
