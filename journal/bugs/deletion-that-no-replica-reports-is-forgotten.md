# deletion-that-no-replica-reports-is-forgotten

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0, by reading.

**How it showed.** It is what [override-brings-deleted-keys-back](override-brings-deleted-keys-back.md) left. Three scripts show it on 0.4.0's code.

- A record was given up, and a disk that had it was mounted late. Once all metadata had gone back, the two copies served different records.
- A replica was away for a tombstone's whole life, and was then forced to lead alone. It served the values that the others had purged.
- A replica missed a DeleteRecords and eleven forced elections. Forced to lead, it served all ten deleted records.

**The cause.** A skip was only in the metadata, a promise to compact was only in the logs, and a floor reached back over only eight unvouched elections.

**The fix.** From cluster version 12 [a deletion is kept twice, and history is not cut short](../deletions-kept-twice.md). A forced leader that never got a tombstone has lost a write, as its alarm says.

**The tests.** `a_record_that_was_given_up_stays_so_when_the_metadata_goes_back`, `a_late_log_puts_a_forgotten_skip_back_on_record`, `nor_does_a_forced_leader_that_was_away_for_the_tombstones_whole_life` and `a_deletion_reaches_an_absent_replica_however_many_forced_elections_follow`.

**The cost.** While a replica is out of sync, each pass that finds tombstones costs one record of the metadata.
