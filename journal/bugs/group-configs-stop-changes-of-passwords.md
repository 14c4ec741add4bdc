# group-configs-stop-changes-of-passwords

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0.

**How it showed.** It took 28,000 groups that do not exist. It breaks P89, N110.

**The cause.** `SizeLimit::admit` has one pool for all.

**The fix.** The configs of groups may take 16 MB of the 64. A replaced password is always admitted, and denying ACLs have a reserve of 1 MB.

**The tests.** On real processes, `group-configs-stop-changes-of-passwords`. The case failed without the fix.

**The cost.** Whoever fills those 16 MB keeps others from configuring groups, as with [other shared limits](shared-limits-used-up.md).
