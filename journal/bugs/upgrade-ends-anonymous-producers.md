# upgrade-ends-anonymous-producers

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** Amid an upgrade, 3 of 12 idempotent producers without a login got CLUSTER_AUTHORIZATION_FAILED.

**The cause.** `User:ANONYMOUS` [got ids of its own](other-user-writes-into-a-transaction.md), which a leader of 0.3.0 refuses.

**The fix.** They are given out only from cluster version 11.

**The test.** The case of this name.
