# stale-plan-compacts-a-copy

**Status:** open, not reproduced. **Kind:** A.

**What is left:** If a topic is made compacted and changed back while a mirror is paused amid its plan, the copy may compact records that the source keeps.

**Met:** in rare faults.

**Found by:** reading the fix of [standby-compacts-what-the-source-keeps](standby-compacts-what-the-source-keeps.md). No test shows this yet.

**Cause:** A change of a copy's configs is fenced only by a promotion. One that comes late applies, until the next plan, to records that were copied after it was planned.

**A fix to try:** Let a copy compact only up to the ends that it had before the source's configs were read.
