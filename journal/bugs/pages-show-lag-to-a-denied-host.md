# pages-show-lag-to-a-denied-host

**Status:** fixed. **Kind:** D.

**Found by:** reading, after [pages-show-groups-to-a-denied-host](pages-show-groups-to-a-denied-host.md).

**How it showed.** A user that was denied a topic from one address saw its lag there, in a group's total.

**Cause.** The brokers see the dashboard's address, so it filters by the visitor's. It did so after summing.

**Fix.** The total covers only the topics that the visitor may describe. Members and events needed nothing: the rights to describe the group and the cluster cover them, and both are checked by the visitor's address.

**Tests.** The case.

**Cost.** None.
