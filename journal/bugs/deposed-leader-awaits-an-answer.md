# deposed-leader-awaits-an-answer

**Status:** fixed. **Kind:** C.

**Found by:** the script `a_leader_whose_metadata_is_five_seconds_behind_acknowledges_nothing_and_refuses_at_once`, when a change to founding dealt it other dice. One deal in ten showed it.

A leader whose metadata was late sent a batch just as it was replaced. Both followers took the batch, and learnt of the new epoch before their disks had synced it. So they neither acknowledged nor refused it,
and the write waited until the leader next spoke to them, or heard from the controller. A follower that leaves an epoch with uncommitted records now tells its old leader so. That costs one short message for each such replica.
