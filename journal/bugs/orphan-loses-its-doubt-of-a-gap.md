# orphan-loses-its-doubt-of-a-gap

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** After [a first copy with a gap](first-copy-of-a-compacted-topic-tears-a-transaction.md), the compacted topic was deleted at the source. A forced promotion then ended with 0, though two transactions were torn.

**The cause.** The doubt was settled once the other topics had caught up. But a gap's successors lie in the topic itself, so they never came.

**The fix.** In 0.4.0 such a copy kept its doubt, and failed backups and forced promotions until it was deleted. Now [its stage](../mirror-cuts.md) keeps what had been read, and the next cut covers that.
What had not been read when the source deleted the topic is lacking, like any record that the source has deleted.

**The test.** The case.
