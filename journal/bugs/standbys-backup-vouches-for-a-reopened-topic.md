# standbys-backup-vouches-for-a-reopened-topic

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** One of two topics is promoted as planned and reopened, and the source takes 100 more records there. A forced promotion now refuses. But the standby's backup exits with 0, and claims all that the source had by a later time. Its restore has 10 of 110 records. It breaks Q30, and 0.5.0 has it too.

**The cause.** Only `Mirrored::forced_verdict` (`mirror/src/cluster/mirrored.rs`) objects to a move that was called off. `Cluster::upstream`, which backups and standbys of standbys ask, judges only the unpromoted topics.

**The fix.** Promotions, backups and standbys of standbys all get their verdict on a choice of topics from `Mirrored::verdict_of_choice`, which objects to every chosen topic whose move was called off.

**The tests.** `a_forced_promotion_does_not_speak_for_an_earlier_one_and_objects_if_that_was_called_off`, and the case.

**The cost.** Until the promoted topic is deleted or excluded, the standby's backups are not whole, and its own standby gets no cut.
