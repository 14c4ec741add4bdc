# deleted-user-reads-behind-a-cut

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** A partition's three brokers were cut off from the voters, and a user was deleted. Three minutes later it logged in there, and wrote and read.

**Cause.** A broker went by the users and ACLs of its image, however old that was.

**Fix.** [Rights have a lease](../lease-on-rights.md) of 110 s, which a read index renews. When it lapses, the connections of stored users end, and new ones get no more than the status.

**Tests.** The case, and in the simulator `revocations::a_deleted_user_gets_nothing_behind_a_cut_after_two_minutes` and the three scripts after it. The first three fail if the lease never lapses.

**Cost.** A locked cluster serves its users for only 100 s without a controller.
