# second-whole-restore-brings-a-deleted-user-back

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A restored cluster deleted a user, and later its only topic. A second restore brought the user and its ACL back.

**The cause.** A cluster without a promoted topic passed for new, whatever it had noted.

**The fix.** Settings, rights and quotas are restored only if the cluster has no note of a whole restore, and is not the one that the backup was made of. Otherwise the restore says that they stay.

**The tests.** The case.

**The cost.** To start over with another backup's rights, found a new cluster. Before cluster version 11 there are no notes.
