# restore-names-no-share-group

**Status:** fixed. **Kind:** E.

**Found by:** [an independent check of share groups](../check-of-share-groups.md).

A restore said "Nothing will differ" of a backup that had left a share group out. Neither `mirror status` nor a mirror that was already running named one. On the copy such a group begins at the end, and skips what waited for it.

**The fix.** A backup keeps its sentences about such groups in its manifest, where 0.4.0 ignores them, and a restore repeats them. A running mirror lists the source's groups every 2 s, and `mirror status --from` does so once.
A standby does not know its source's share groups. So a forced promotion, and the restore of a standby's backup, say that none is copied, whether there were any or not.

**Not chosen.** The standby could keep the names, as a new fact in its metadata. That is a new stored form for one sentence. Copying the progress needs it in each cut, beside the commits, and is the real cure.

The case `restore-names-no-share-group` shows it, and failed without the fix.
