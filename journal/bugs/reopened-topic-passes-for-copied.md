# reopened-topic-passes-for-copied

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A reopened topic passes for copied.

**What is left:** After `mirror reopen` the promoted copy no longer follows, but the status and a forced promotion speak as if it did. Delete that copy.

**Met:** in one fault.

**Test:** `reopened-topic-passes-for-copied`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The promotion said that all was here, with 10 of 110 records. It breaks M6.

**The cause,** by reading. `promote_by_force` counts promoted topics, but judges only the others.

**A fix to try.** Name such a topic in the mirror, its status and the promotion.
