# orphan-loses-its-doubt-of-a-gap

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** After [a first copy with a gap](first-copy-of-a-compacted-topic-tears-a-transaction.md), the compacted topic was deleted at the source. A forced promotion then ended with 0, though two transactions were torn.

**The cause.** The doubt was settled once the other topics had caught up. But a gap's successors lie in the topic itself, so they never came.

**The fix.** A copy whose source topic is gone keeps that doubt.

**The test.** The case.

**The cost.** Such a copy fails backups and forced promotions until it is deleted or left out.
