# pages-show-groups-to-a-denied-host

**Status:** open, no time. **Kind:** D.

**What is left:** The dashboard's overview and the metrics show a group to a host that an ACL denies it.

**Met:** under attack.

**Test:** `pages-show-groups-to-a-denied-host`.

**Found by:** an independent check of 0.3.0.

- `pages-show-groups-to-a-denied-host`: A user may describe all groups, but not from one address. From there it asks for the overview and the named metrics. On 0.3.0 it says: "the group and its lag are in /overview.json and /metrics/named"

**Cause, and a fix to try:** `Subject::right` checks nothing for these, and the brokers see their own address. Filter the rows by `Door::allows`.

No fix has been tried.
