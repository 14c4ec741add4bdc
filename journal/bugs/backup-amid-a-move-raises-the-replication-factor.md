# backup-amid-a-move-raises-the-replication-factor

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A backup during a move records too many replicas.

**What is left:** A topic whose partitions were all moving during the backup is restored with a replica too many. Mend it with `shoal topic replicas`.

**Met:** in one fault.

**Test:** `backup-amid-a-move-raises-the-replication-factor`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** A topic of one partition and three replicas is backed up during `shoal topic move`. The restore says "Nothing will differ", and gives it four.
By reading, a drain, a rebuild or maintenance does the same, and a topic of one replica gets two, with which it takes no writes in a restart.

**The cause.** `Cluster::catalog` (`mirror/src/cluster/topics.rs`) takes the shortest list of replicas in Metadata, which has both the leaving and the arriving ones. A mirror reads the same catalog.

**A fix to try.** Count each partition's destination, from the same image as the list.
