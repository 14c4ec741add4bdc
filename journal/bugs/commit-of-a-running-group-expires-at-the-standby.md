# commit-of-a-running-group-expires-at-the-standby

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `commit-of-a-running-group-expires-at-the-standby`: M6. A running group commits one offset again and again, as in an idle partition, for most of offsets.retention.minutes. In the control the offset rises. On 0.3.0 it says: "the commit is gone 29 s after it was last made, and should last for 120 s"

**The cause.** An unchanged commit was not copied again, and aged from its first copy.

**The fix.** None expires in a mirrored topic, and either kind of promotion writes them all once more.

**The tests.** The case.
