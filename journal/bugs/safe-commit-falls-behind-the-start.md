# safe-commit-falls-behind-the-start

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** A consumer was given the safe commit 0 of a log that started at 10, and jumped to the end.

**The cause.** A safe commit was raised to the start only when the group committed.

**The fix.** The copy's start [waits for the safe commits](standby-deletes-input-whose-output-it-lacks.md). If it must rise all the same, the mirror writes those again.

**The tests.** The case. It had asserted that the standby deletes those ten records at once, which its sibling forbids. It now gives the standby time for that, and demands the same 91 records.

**What that missed.** The case no longer made the start pass the safe commit. `safe-commit-falls-behind-a-start-that-had-to-rise` does, by a DeleteRecords at the standby, and it failed: the mirror knew only the starts that it had raised itself.
While the safe commits stand still, it now asks the standby for its starts at each look.
