# two-minutes-are-promised-for-an-old-broker

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** Amid an upgrade a broker of 0.3.0 was cut off. `shoal user delete` said that the user could write there "for two minutes at most". It still could after 130 s. No release said this.

**The cause.** 0.3.0 has no [lease on rights](../lease-on-rights.md), and the answer took no account of versions.

**The fix.** No broker of 0.3.0 [shares a cluster with this release](../oldest-cluster-version.md). Release 0.4.0 left the two minutes out below cluster version 11.

**The tests.** `new-broker-refuses-a-running-old-cluster`. The case of this name holds with a broker of the last release.

**The cost.** None.
