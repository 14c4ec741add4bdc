# election-while-widening

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A single copy was being widened to three, and had a second in sync. After a power cut that one came back first, on an old disk, and led. 900 acknowledged records left the log.

The election asked for as many witnesses as a write needs copies, which was one. It now has a number of its own, `Partition::WITNESSES`.

`the_second_copy_of_a_partition_that_is_being_widened_does_not_lead_on_its_own_word` in `crates/sim/tests/scripts/own_word.rs` fails with the planted bug `one-report-elects`.
The cost: such a partition waits for its second in-sync copy after a restart, as any other does.
