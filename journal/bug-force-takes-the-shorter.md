# force-takes-the-shorter

**Status:** fixed. **Kind:** A.

`force-leader` chose a restored copy with 100 records, although a live copy with all 1,000 had reported. Being in sync on record outranked the report.

Among copies that have reported, the furthest log now wins. `a_forced_leader_is_the_copy_that_reports_most` in `crates/sim/tests/scripts/own_word.rs` fails with the planted bug `forced-leader-goes-by-the-record`. It costs nothing.
