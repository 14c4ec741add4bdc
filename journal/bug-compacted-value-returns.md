# compacted-value-returns

**Status:** open, no time. **Kind:** B.

**What is left:** A consumer of a compacted topic can read a value from a replica that has just become leader, and miss its tombstone if the leader changes again before it gets there. It then keeps a deleted key. Reading the topic again mends that. `deletion::no_leader_serves_a_value_whose_tombstone_another_has_purged` shows it, and is expected to fail.

Replicas compact at different times. The script has a follower away while the others purge some tombstones. It returns, is vouched for, and
leads before its own pass, so it serves values whose tombstones are gone elsewhere.

Two fixes were worked out, and neither was built. A leader could withhold what lies below a purge that it has been told of until its own
pass is done. But a pass needs room and a controller, so acknowledged records would be unreadable on a full disk, and a coordinator would be
away for a whole pass. That is worse than the bug.

The sound one has three parts. Followers are told to compact as far as the leader has, and report when they have. A tombstone's life counts
only from the last of those reports. And no replica is vouched for before it has compacted as far as the leader has purged, unless writes
need it. It changes the cutoffs, the sessions and the rule for joining.
