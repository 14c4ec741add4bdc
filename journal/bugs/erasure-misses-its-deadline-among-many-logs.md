# erasure-misses-its-deadline-among-many-logs

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0.

**How it showed.** With 20,000 partitions, a deleted record stayed for 60 and 102 s beyond a deadline of 60 s. It breaks P116.

**The cause.** Each segment is a pass of its own, and each pass visited all logs twice. And the copying began only after two thirds of the deadline.

**The fix.** An erasure lists its segments once, and so does the emptying of a shared file. The shared files are swept after the last of those, or else once a second. The deadline leaves the work 4 ms for each log, if that is more than its third.
With only that the case was still 13 s late on a busy disk, with the broker idle: the last checkpoint synced 20,000 copies one by one. A checkpoint of over 4,096 files now syncs 32 at once.

**A wrong guess.** We first dropped the sweep after the parts of a compaction too. But it is what frees shared files between them, and `a_log_that_is_larger_than_the_free_room_is_compacted_in_parts_between_which_the_power_may_fail` filled its disk.

**The tests.** The case, and `an_erasure_among_many_logs_begins_early_enough`.

**The cost.** With a short deadline and many partitions, erasures gather fewer deletions, and so copy more often.
