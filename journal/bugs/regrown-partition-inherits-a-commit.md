# regrown-partition-inherits-a-commit

**Status:** fixed. **Kind:** B.

**Found by:** reading the fix of [new-topic-inherits-forgotten-offsets](new-topic-inherits-forgotten-offsets.md).

**How it showed.** In a script, the metadata forgot a partition, which was added again while its group's coordinator was away. The group then had the forgotten partition's commit.

**The cause.** A coordinator dropped such commits only if their partition did not exist when it had loaded them.

**The fix.** The coordinators' epochs leap with the alarm, as they do with a take-over. From cluster version 11, a cluster that has had an alarm or has unheard brokers records the lowest of those epochs with each new partition. A commit that was stored in an earlier one is dropped.

**The tests.** `lost_decisions::a_partition_that_is_added_while_its_coordinator_is_away_inherits_no_forgotten_commit`.

**The cost.** The coordinators load their logs again after that alarm.
