# monitor-rewinds-a-transactional-member

**Status:** open, no time. **Kind:** E.

**What is left:** If a group starts at a standby before a forced promotion, and a monitor asks for its commit by partition before its first commit there, the promotion takes it back, and it repeats that work.

**Met:** in rare faults.

**Test:** `monitor-rewinds-a-transactional-member`.

**Found by:** an independent check of the fixes.

**How it showed.** A member did 60 orders in a transaction, and the promotion said that its group goes back from 60 to 0.

**The cause.** The standby remembers only the last connection that got the safe offset (`groups/src/offsets/copies.rs`). Transactions are held to that since the fix of [monitor-hides-a-moved-transactional-group](monitor-hides-a-moved-transactional-group.md).
We kept that fix, since skipped work is worse than work that is repeated with a notice.

**A fix to try:** Remember several connections.
