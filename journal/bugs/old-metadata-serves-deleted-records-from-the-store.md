# old-metadata-serves-deleted-records-from-the-store

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `old-metadata-serves-deleted-records-from-the-store` DeleteRecords takes five records of a tiered topic. All metadata then goes back, and they were served again.

**The cause.** Only the metadata had a tier's start. A log had only its local start.

**The fix.** From cluster version 11 each replica writes that start to its log. A leader serves nothing before its own, and any replica that finds the metadata behind tells the controller.

At first a follower looked only when its metadata changed, which may be before its log has been compared. It now looks then too.

If the leader's disk had gone back too, it still served them until a follower had told of them. From cluster version 12 each log reports that start to the election, and [the entry that names the leader raises it](../deletions-kept-twice.md).

A note in the store would outlast the disks too. But it would outlast a cluster that is reverted with its memory as well, and then delete the records that took those offsets.

**The tests.** The case, `deleted_records_do_not_return_with_old_metadata`, `followers_tell_of_a_deletion_that_the_metadata_and_the_leader_have_forgotten` and `a_leader_that_has_forgotten_a_deletion_along_with_the_metadata_never_shows_it`.

**The cost.** One small entry of the write-ahead log each time the start moves.
