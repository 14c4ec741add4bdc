# doubt-stays-on-a-whole-copy

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** `mirror --once` ended with 0, and a forced promotion then with 1. Release 0.3.0 lacks this.

**The cause.** The fix of [a silent tear](first-copy-of-a-compacted-topic-tears-a-transaction.md) settles its doubt only once the copy is known to have all that the source had, in every topic.

**The fix.** There are no doubts. A gap voids [the cut](../mirror-cuts.md) that is under way, and `mirror --once` ends with 0 only once a cut is done. See `one-run-amid-new-topics-leaves-a-doubt`, `one-run-from-the-last-release-leaves-a-doubt` and `remade-topic-keeps-the-doubt-of-another`.
