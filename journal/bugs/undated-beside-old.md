# undated-beside-old

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

335 records with timestamp -1 were deleted within 25 s under a week's retention, because one backfilled record shared their segment. A segment kept only its greatest timestamp, so one old date made all of it old.

A segment now also notes whether it has an undated batch, and then stays for the whole retention after its last arrival (`storage/src/log/retention.rs`). `min.compaction.lag.ms` goes by the same rule.

`records_without_a_timestamp_stay_their_time_beside_one_from_a_backfill` (`storage/tests/store/deletion.rs`) fails without the fix. The case failed before, and holds.

**Cost.** The checkpoint has one more field, and its format is 6. A folder of a6a1108 is refused untouched, as before.

**Limit.** A batch is judged by its header: it is undated if its first record is. One that begins with a dated record goes by its greatest timestamp, as in Kafka.
