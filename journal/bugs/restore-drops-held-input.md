# restore-drops-held-input

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** A standby held 100 orders beyond `retention.bytes`, or uncompacted, since it lacked their invoices. Its backup was restored, and 15 s later the orders were gone.

**The cause.** Only [a forced promotion](promotion-expires-the-input-that-was-held.md) let retention begin anew. A restore promoted without that.

**The fix.** A backup lists the topics that are mirrored, or whose retention a promotion has renewed. Where a group has records left to read in one of those, the restore renews it as a forced promotion does. That needs cluster version 11 at the target. Doing so for all topics was rejected: an ordinary restore would keep expired records for another whole retention.

**The tests.** `restore-trims-held-input` and `restore-compacts-held-input`.

**The cost.** Such a topic needs room for one more retention. The manifest has one more field, which release 0.3.0 ignores.
