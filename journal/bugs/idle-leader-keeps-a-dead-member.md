# idle-leader-keeps-a-dead-member

**Status:** fixed. **Kind:** E.

**Found by:** seed 150012227 at `c22cd685`.

Just after a blackout the controller leaves it to leaders to drop a dead replica. A new leader does that only once another follower has confirmed its log. If the partition was idle and that took over 25 ms, the leader had stopped looking by then.
The dead replica stayed in sync on record until the next write, which had to wait for the change.

A follower's first confirmation in a session now has the leader look again. The script is `replicas::a_new_leader_of_an_idle_partition_drops_the_dead_one_however_late_the_third_replica_answers`.
