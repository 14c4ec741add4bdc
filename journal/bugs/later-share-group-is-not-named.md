# later-share-group-is-not-named

**Status:** fixed. **Kind:** E.

**Found by:** [an independent check of share groups](../check-of-share-groups.md).

A mirror names only the share groups that exist when it starts, and a forced promotion said "Groups stand as at that time". At the standby such a group began at the end, and showed a lag of 0 with ten of ten waiting records skipped.
The promotion now says that share groups are not copied, and [the manual](../../docs/guides/share-groups.md) says which commands name them. They are still not copied.
[The other commands](restore-names-no-share-group.md) and [`shoal group seek`](seek-cannot-make-a-share-group.md) followed.

The case `later-share-group-is-not-named` shows it, and failed without the fix.
