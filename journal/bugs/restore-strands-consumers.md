# restore-strands-consumers

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fix of [two-histories-one-epoch](two-histories-one-epoch.md), at `e117f71`.

**Fixed by** the rule that [leader epochs never fall](../histories.md). A new topic begins above every deleted one, and a restored cluster catches up with the date. So a restore needs a clock that is not behind the lost history's, since nothing else remembers that history.
The cases are `restore-strands-consumers`, `recreated-topic-strands-consumers` and `recreated-topic-after-a-rolling-restart`.

## The bug, and the fixes before that

**How it showed.** After a cold restore in which no record was lost, a running Java consumer read 13 of 20 partitions, with no error. Now that all partitions draw together, it reads all or none. After a topic was made again it read none, and nor did a new consumer of its group.

**The cause** is inferred. These clients ignore metadata whose leader epoch is lower than one that they have seen. A new topic begins at epoch 0, as in Kafka, so that half is old. The fix above made it last, since epochs now leap by hundreds, and it brought the other half, since
a restored cluster may draw a smaller leap. The stranded consumer then commits its position with the high epoch, and the next one reads that.

**The fix.** OffsetFetch tells a committed leader epoch as -1, which means unknown, if the partition has not reached it. So a new consumer reads on. `groups::offsets::an_epoch_that_the_partition_has_not_reached_is_not_handed_on` fails without it. The case is `stranded-consumer-strands-the-next`. In one run with it the running Java consumer read the new topic too, and librdkafka still did not.

**The cost.** Such an epoch is not read back as it was committed. If a coordinator has not yet heard of a new epoch, a consumer that starts just then does not check its position against it.

**What we put off then.** A new topic could begin above every epoch of a deleted one. Several places take epoch 0 for a partition's first, and it was not built.
