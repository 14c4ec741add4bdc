# deleted-records-return-after-two-overrides

**Status:** fixed. **Kind:** B.

**Found by:** not recorded.

Records that a DeleteRecords had removed came back after two forced elections, if the second winner had missed both the first election and the deletion.

A floor named only the epoch of its last record, and [does not reach across an election at which histories may have parted](../settings-in-force.md#two-forced-elections). But the leader that deletes knows what its own log
held before each such election. It now names a floor for each of them too, in the same request. The lineage keeps eight elections, which bounds their number.

`records_that_were_deleted_between_two_forced_elections_stay_deleted` in `crates/sim/tests/scripts/cleanup.rs` fails with the planted bug `floor-stops-at-a-forced-election`.
The request between brokers has a new field, and no record has changed. Where a disk has missed more than eight unvouched elections, its records are still kept.
