# stale-compaction-lag

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, by reading.

Reading a6a1108 suggested that an old `min.compaction.lag.ms` or `delete.retention.ms` is applied as an old retention was. We did not reproduce it there.

Both now wait for [the echo](../settings-in-force.md#settings), like all that expires. The new script `replicas_that_are_cut_off_together_go_by_no_old_compaction_lag_or_life_of_tombstones` lengthens each
behind the replicas' backs, beside a topic that is left alone and is purged. It passed with no further change, and fails if findings are carried out without an echo.
