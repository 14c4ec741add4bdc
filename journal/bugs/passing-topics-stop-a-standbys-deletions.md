# passing-topics-stop-a-standbys-deletions

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** While a few topics a second were made at the source, its standby still served deleted records after 90 s. It was a regression of [the rule for deletions](../copies-and-deletions.md) and what came with it.

**The cause.** A horizon began only if the last plan had every topic that the source had just then. Some topic was always younger. Safe commits hung on the same condition.

**The fix.** Deletions and commits are kept with the topics of their moment, and the horizon gets each topic's ends once that is being copied. Later topics do not count. One that is gone is awaited until a plan agrees, so a single answer that lacks it releases nothing.

**The tests.** The case. Without the fix it failed in 2 of 4 runs on a busy machine, since one lucky look is enough. With it, it held in 5 of 5. `deletion-waits-for-a-topic-without-a-copy` guards the other side.

**The cost.** None. `mirror --once` copies no topic that is younger than its plan, so beside such a source it still keeps the records, and says so.
