# monitor-makes-a-promotion-refuse

**Status:** fixed. **Kind:** E.

**Found by:** the two cases `safe-commit-falls-behind-…`, whose set-up was then [changed](../replaced-tests.md).

**How it showed.** A monitor read a copied commit of 100, whose output had not arrived. The site was lost, and the group began at the standby from its safe commit, 0. The promotion said that it ran beyond its copied output.

**The cause.** A monitor that names a partition sends the same OffsetFetch as a consumer that assigns itself that partition. So the standby notes that the group may have moved, and [since a fix of lost work](monitor-makes-a-moved-group-skip-work.md) no later reader clears that mark.

**The fix.** With [terms and cuts](../mirror-terms.md), reading a commit changes nothing. See the cases `monitor-makes-a-promotion-refuse` and `monitor-makes-a-promotion-refuse-at-a-risen-start`.
