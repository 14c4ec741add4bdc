# standbys-backup-vouches-for-a-reopened-topic

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** A standby's backup vouches for a topic whose move was called off.

**What is left:** After `shoal mirror reopen`, a standby's backup says that it has all that the source had, but lacks the reopened topic's later records. Delete the promoted topic, so that it is copied again.

**Met:** in one fault.

**Test:** `standbys-backup-vouches-for-a-reopened-topic`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** One of two topics is promoted as planned and reopened, and the source takes 100 more records there. A forced promotion now refuses. But the standby's backup exits with 0, and claims all that the source had by a later time. Its restore has 10 of 110 records. It breaks Q30, and 0.5.0 has it too.

**The cause.** Only `Mirrored::forced_verdict` (`mirror/src/cluster/mirrored.rs`) objects to a move that was called off. `Cluster::upstream`, which backups and standbys of standbys ask, judges only the unpromoted topics.

**A fix to try.** Let `upstream` ask `forced_verdict`.
