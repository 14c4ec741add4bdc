# unheard-partition-stays-taken

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the clients.

In the consumer protocol, one lost answer to a heartbeat could leave a partition without a reader for `max.poll.interval.ms`, though every member was alive. It is what the fix of [lost-assignment](lost-assignment.md) left.

**The cause.** The lost answer gave a member a partition, and before its next heartbeat the targets changed. The coordinator then took the partition back, and waited to hear that the member had let go.
But librdkafka names its partitions only when an answer changes them, and to it nothing had changed.

**The fix.** Before the coordinator takes anything from a member that has not confirmed its assignment, it repeats that assignment in two more answers, or until the member names its partitions (`groups/src/consumer/member.rs`).
It cannot wait for a confirmation, since a member that gave one to an earlier coordinator gives none again.

**The tests.** The case and `a_partition_moves_on_from_a_member_that_never_heard_of_it` failed before the fix, and hold with it.

**The cost.** After a coordinator has moved, the first partition that is taken from such a member may move about a second later. If both repeats are lost too, the partition waits as before, until that member is expelled.
