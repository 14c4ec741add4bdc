# tombstone-goes-within-the-lag

**Status:** fixed. **Kind:** A.

**Found by:** the simulator's fresh seeds.

A fresh seed found it: 78023879 at `806633e`. A tombstone was written under a lag of zero. `min.compaction.lag.ms` was then raised to an hour, `delete.retention.ms` was lowered to a second, and 31 s after its writing the tombstone was gone.

The leader decided on a purge by asking only whether the tombstone's life was over. A replica that has compacted already hides that, since it runs no pass over young segments. But one that still owes
its leader a pass runs it whatever the age of its records, and purges as it does so.

The leader now also asks whether the records are as old as the lag in force (`lag_left` in `storage/src/log/cleaning.rs`). They are if the newest record of their segments is, or if their life began that long ago.
So the lag and the life run at the same time, and a lag that has passed before the first pass is not waited for again.

`compaction::a_tombstone_outlasts_a_lag_that_was_raised_after_its_first_pass` failed without the fix. A first form of that test had only a leader, and passed without it. The seed passes too, and is no longer pinned.
`a_lag_that_has_passed_before_the_first_pass_is_not_waited_for_again` guards against the simpler fix, which would keep every tombstone for twice the lag.

**Cost.** A tombstone that shares a segment with younger records may stay until those are as old as the lag.
