# force-takes-the-shorter

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`force-leader` chose a restored copy with 100 records, although a live copy with all 1,000 had reported. Being in sync on record outranked the report.

Among copies that have reported, the furthest log now wins. `a_forced_leader_is_the_copy_that_reports_most` in `crates/sim/tests/scripts/own_word.rs` fails with the planted bug `forced-leader-goes-by-the-record`.

An independent check found by reading that a longer copy still lost if it was up and had yet to report. The controller now refuses until it has, unless its broker is demoted, and the command tries again.
`an_override_waits_for_the_report_of_a_copy_that_is_up` holds that. A broker that never reports must be stopped first, as the refusal says.
