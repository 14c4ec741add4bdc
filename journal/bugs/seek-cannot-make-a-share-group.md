# seek-cannot-make-a-share-group

**Status:** fixed. **Kind:** E.

**Found by:** [an independent check of share groups](../check-of-share-groups.md).

`shoal group seek` made a consumer group of any new name, whose share members were then refused. That was just the command for which one reaches after a restore or a promotion.

**The fix.** With `--share` it makes a share group, and refuses the name of a consumer group. Without, it says which kind it has made. We did not guess the kind from a group's configs, since most groups have none.

The case `seek-cannot-make-a-share-group` shows it, and failed without the fix.
