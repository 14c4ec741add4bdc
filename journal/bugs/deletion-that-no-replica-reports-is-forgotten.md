# deletion-that-no-replica-reports-is-forgotten

**Status:** open, no time. **Kind:** B.

**What is left:** A forced leader may serve deleted values or records if no replica that knows better is up. Records that were given up return if the metadata goes back.

**Met:** in rare faults.

**Test:** `a_record_that_was_given_up_stays_so_when_the_metadata_goes_back`.

**Found by:** an independent check of 0.3.0, by reading.

It is what [override-brings-deleted-keys-back](override-brings-deleted-keys-back.md) left. A promise to compact is only in the logs, a floor reaches back over eight unvouched elections, and a skip is only in the metadata.

**A fix to try:** Keep skips in the logs, as a tier's start is.

**What was tried.** One of three replicas, among five brokers, was stopped while DeleteRecords took 60 of 100 records. The other two were then stopped, or in a second run killed, and it was forced to lead. It served no deleted record. A missed compaction and many elections were not tried.

**How it shows.** In the test a record is given up, and a disk that has it is mounted late. Once all metadata has gone back, the two copies serve different records.
