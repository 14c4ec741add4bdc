# compacted-value-returns

**Status:** partly fixed. **Kind:** B.

**What is left:** A consumer of a compacted topic can still read a value from a new leader, and miss its tombstone if the leader changes again: if that leader takes over 5 s to compact or has not heard of the purge, or if the consumer takes over 10 minutes (by default) to reach the tombstone. It then keeps a deleted key, until it reads the topic again. `deletion::nor_does_one_that_takes_long_to_compact` shows it, and is expected to fail.

Replicas compact at different times, so a new leader may serve a value that the last had removed. That alone is a state that a compacted log may be
in, as in Kafka. The harm is a tombstone that never follows, and there were two ways to it.

- **The tombstone was purged elsewhere already.** A leader that was told of a purge before it had compacted that far now gives a retriable error to
  fetches from before that offset, until its own pass is done. It does so for 5 s at most, since a pass needs room and a controller, and records must
  stay readable without either. `deletion::a_new_leader_serves_no_value_whose_tombstone_another_has_purged` shows it.
- **The next leader purged it at once,** its life having run out meanwhile. A new leader now purges nothing for 10 minutes, or for a tenth of
  `delete.retention.ms` if that is less. A whole life was tried first, and kept tombstones for longer than a script of `old_settings.rs` allows.
  `compaction::a_leader_that_is_elected_again_does_not_at_once_purge_…` shows it.

Both tests failed without the fix. It costs those waits, and a partition whose leader changes every 10 minutes keeps its tombstones.

A whole fix has three parts, and was not built. Followers are told to compact as far as the leader has, and report when they have. A tombstone's
life counts only from the last of those reports. And no replica is vouched for before it has compacted as far as the leader has purged.
