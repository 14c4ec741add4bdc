# later-share-group-is-not-named

**Status:** open, no time. **Kind:** E.

**What is left:** A mirror names only the share groups that exist when it starts, and a forced promotion names none. At the standby such a group begins at the end, so set its configs there beforehand.

**Met:** in rare faults.

**Test:** `later-share-group-is-not-named`.

**Found by:** [an independent check of share groups](../check-of-share-groups.md).

The promotion even says "Groups stand as at that time". The group then showed a lag of 0, with ten of ten waiting records skipped.
`shoal group seek` is no remedy before a member has joined: it makes a consumer group of that name, and the members are then refused.
