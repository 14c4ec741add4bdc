# one-offset-delete-stalls-the-coordinator

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** A classic group had 15 members whose subscriptions listed 800,000 names each. One small OffsetDelete silenced the broker for 10 s, and it was fenced.

**The cause.** To see which topics are in use, the coordinator parsed and sorted every subscription, twice.

**The fix.** Equal lists are read once, and no more than 250,000 names in all (`groups/src/classic/subscription.rs`). Past that it is not known what the group reads, and the answer is NON_EMPTY_GROUP, as for any subscription that cannot be read.

**Elsewhere.** A returning static member's subscription is compared under the same bound. A LeaveGroup of 5,000 static members searched all members for each, three times. They now have an index (`groups/src/roster.rs`).

**The tests.** The case, and `an_offset_is_deleted_beside_many_equal_subscriptions_…` in `api/tests/api/groups/bounds.rs`.

**The cost.** Such a group must be stopped before any of its offsets is deleted. To hold classic groups to the limit on pairs was rejected: 1,000 members of 1,000 topics work today.
