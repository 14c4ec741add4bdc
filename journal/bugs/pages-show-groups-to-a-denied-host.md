# pages-show-groups-to-a-denied-host

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** An ACL denied a group to one host. That host saw the group and its lag in `/overview.json` and `/metrics/named`.

**The cause.** Lists were filtered only by the brokers, which see the dashboard's address and not the visitor's.

**The fix.** Every list of groups or topics is also filtered by the visitor's address: the overview, the named metrics, a group's page and a broker's.

**The tests.** The case `pages-show-groups-to-a-denied-host`, which failed before.

**The cost.** None that a user meets.
