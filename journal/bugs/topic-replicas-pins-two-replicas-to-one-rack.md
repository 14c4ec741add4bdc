# topic-replicas-pins-two-replicas-to-one-rack

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0.

**How it showed.** A topic went from two replicas to three while a rack was in maintenance. Later, one rack's loss stopped 3 of 6 partitions. It broke Q46.

**The cause.** `resized` chose among the brokers that serve, and the controller pins whatever it is given. Going down, it dropped a replica that was away before one that shared a rack.

**The fix.** The controller refuses a change of the replication factor that crowds a rack while the rack in which the replica belongs has no broker in service, whichever tool asks ([why so](../operators-rules.md)).
The command counts racks that are away, so it refuses before any partition moves, and in a dry run. The status names pinned partitions that could be in more racks, as those of 0.5.0 may be.

**The tests.** The case, and `a_change_of_the_replication_factor_does_not_pass_over_a_rack_that_is_away`.

**The cost.** Such a change waits until the rack is back, or its brokers are drained.
