# replay-revives-aborted-records

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `replay-revives-aborted-records`, the runbook's `shoal losses read FILE | shoal produce` published an aborted record. In `aborted-record-is-shown-as-the-next`, `shoal group why` and the dashboard showed one unmarked.

**The cause.** The first dropped only the markers. The others fetched uncommitted records.

**The fix.** `losses read` first goes through its files for the markers. It prints only what has committed, and counts on standard error what was aborted or does not end there. `--uncommitted` prints all. A marker decides nothing across a gap between files, or within a `.lost` file, since another marker may have been there. The other two fetch committed records, and the dashboard says where an open transaction stops it.

**The tests.** Both cases, and `a_marker_decides_only_what_surely_is_its_own`.

**The cost.** The files are read twice, so a pipe is refused.
