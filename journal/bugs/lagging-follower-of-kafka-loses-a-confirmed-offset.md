# lagging-follower-of-kafka-loses-a-confirmed-offset

**Status:** fixed. **Kind:** B.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** A transaction's marker lagged in the group's partition. A forced promotion had its output and named a later time, but lacked its offset, so the work was done twice.

**The cause.** The source confirms a transaction before its offsets show, and the cut read the commits at once. The model had dated a commit by its marker.

**The fix.** A cut first waits for the commits that are under way.

**The tests.** The case, and every seed (`the_first_seeds_keep_every_promise`).
