# two-flipped-bits

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Two copies were damaged in different records. One was cut at its damage before the other had been read, which destroyed the only sound copy of a record.

Now only the damaged offsets are fetched, in either direction, and nothing is cut ([mending](../mending.md)). Tests: the script
`copies_that_are_all_damaged_in_different_records_repair_each_other`, and `two_damaged_logs_repair_each_other_and_no_power_cut_costs_a_sound_batch` in storage.
The case fails without the fix, and holds with it. Cost: a mend copies its segment, and needs room for that. Links have a new message, and positions a new field.

With the planted bug `damaged-copy-is-cut`, five scripts of `damage.rs` and seed 52 failed. `copies_that_are_all_damaged_in_different_records_repair_each_other` was not among them.
