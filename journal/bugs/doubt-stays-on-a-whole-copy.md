# doubt-stays-on-a-whole-copy

**Status:** open, no time. **Kind:** E.

**What is left:** A whole copy of a compacted topic can stay in doubt, so that its backups and a forced promotion end with 1, if a topic was made during `mirror --once`, a source of 0.3.0 had an open transaction, or another topic has a stale copy. Delete that copy, or run the mirror again.

**Met:** in one fault.

**Test:** `one-run-amid-new-topics-leaves-a-doubt`, `one-run-from-the-last-release-leaves-a-doubt`, `remade-topic-keeps-the-doubt-of-another`.

**Found by:** an independent check of the fixes.

**How it showed.** `mirror --once` ended with 0, and a forced promotion then with 1. Release 0.3.0 lacks this.

**The cause.** The fix of [a silent tear](first-copy-of-a-compacted-topic-tears-a-transaction.md) settles its doubt only once the copy is known to have all that the source had, in every topic. We kept it, since the tear was worse. `mirror --once` now warns of such a doubt.

**A fix to try:** Settle it for each topic. A successor's transaction may span other topics, though.
