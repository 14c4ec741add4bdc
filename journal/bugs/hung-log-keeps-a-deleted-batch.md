# hung-log-keeps-a-deleted-batch

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `hung-log-keeps-a-deleted-batch` a deleted record was in a `journal-shared-*` file after twice the deadline, and the metric said 0.

**The cause.** An erasure that began while the WAL hung closed the shared file. Entries that had no frame yet then went to the next one, which it did not cover. We had first blamed the moment at which an erasure ends.

**The fix.** The erasure closes the frame first.

**The tests.** The case, and `an_erasure_that_begins_while_the_wal_hangs_covers_what_has_no_frame_yet`.
