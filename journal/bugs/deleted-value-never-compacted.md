# deleted-value-never-compacted

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Nothing bounded how long a deleted key's old value stayed in a compacted topic. A pass began only when half of the log was new
([compaction](../compaction.md)), which in a large topic with few writes may be never.

A closed segment now waits at most a day, beyond `min.compaction.lag.ms`, for a pass to become worth the copying (`storage/src/log/cleaning.rs`).
`compaction::a_deleted_value_goes_within_a_day_however_little_a_pass_gains` shows it, and failed without the fix.

**Cost.** A compacted log that has any new record is copied about once a day, or once for each `segment.ms` if that is longer.
