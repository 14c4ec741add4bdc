# old-metadata-serves-deleted-records-from-the-store

**Status:** partly fixed. **Kind:** B.

**What is left:** If all metadata goes back, and the leader's disk too, deleted records are served from the object store until a follower has told of them. Below cluster version 11 the metadata alone is enough, and they stay.

**Met:** in rare faults.

**Test:** `a_leader_that_has_forgotten_a_deletion_along_with_the_metadata_never_shows_it`.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `old-metadata-serves-deleted-records-from-the-store` DeleteRecords takes five records of a tiered topic. All metadata then goes back, and they were served again.

**The cause.** Only the metadata had a tier's start. A log had only its local start.

**The fix.** From cluster version 11 each replica writes that start to its log. A leader serves nothing before its own, and any replica that finds the metadata behind tells the controller.

At first a follower looked only when its metadata changed, which may be before its log has been compared. It now looks then too.

A note in the store would outlast the disks too. But it would outlast a cluster that is reverted with its memory as well, and then delete the records that took those offsets.

**The tests.** The case, `deleted_records_do_not_return_with_old_metadata` and `followers_tell_of_a_deletion_that_the_metadata_and_the_leader_have_forgotten`.

**The cost.** One small entry of the write-ahead log each time the start moves.
