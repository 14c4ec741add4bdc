# monitor-rewinds-a-transactional-member

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** A member did 60 orders in a transaction, and the promotion said that its group goes back from 60 to 0.

**The cause.** The standby remembers only the last connection that got the safe offset (`groups/src/offsets/copies.rs`). Transactions are held to that since the fix of [monitor-hides-a-moved-transactional-group](monitor-hides-a-moved-transactional-group.md).
We kept that fix, since skipped work is worse than work that is repeated with a notice.

**The fix.** With [terms and cuts](../mirror-terms.md), reading a commit changes nothing, and a member that starts early waits for the promotion. See the case `monitor-rewinds-a-transactional-member`.
