# twins-of-every-replica-free-a-name

**Status:** fixed. **Kind:** A.

**Found by:** reading the fix of [draining-frees-a-name-that-still-takes-writes](draining-frees-a-name-that-still-takes-writes.md).

**How it showed.** In a test of the controller, three new machines took the ids of a partition's replicas. Their word freed the deleted topic's name, though the old ones might still take writes behind a cut.

**The cause.** The metadata kept that a replica was on another disk, but not that it was also at another address.

**The fix.** From cluster version 11 it lists such displaced disks for as long as a replica misses them, and a deletion waits for a run on one of those.

**The tests.** `twins::twins_of_every_replica_do_not_free_a_name_and_machines_with_new_disks_do`.

**The cost.** If every copy was replaced by an empty machine at a new address, reusing the topic's name takes `unclean.topic.recreation.enable`.
