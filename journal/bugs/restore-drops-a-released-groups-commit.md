# restore-drops-a-released-groups-commit

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the mirror's cuts, before they were released.

**How it showed.** A group was released while its topic moved. Long afterwards that topic was deleted and restored. The restore ended with 0, the group had no commit, and it missed all 80 of its unread records. A later mirror of the topic left its commit out too.

**The cause.** A release lasted for ever, and the coordinator dropped every copied commit of such a group.

**The fix.** A restore pays no heed to releases, and they end when the last mirrored topic is promoted. A planned promotion names the groups that are still released.

**The tests.** The case, `return-drops-a-released-groups-commit` and `restore-beside-a-standby-drops-a-released-groups-commit` failed before.
