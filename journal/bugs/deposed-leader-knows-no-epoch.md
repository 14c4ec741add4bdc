# deposed-leader-knows-no-epoch

**Status:** fixed. **Kind:** B.

**Found by:** the developers, by reading, in the search for the cause of [librdkafka-rereads](librdkafka-rereads.md).

This was found by reading, in the search for the cause of [librdkafka-rereads](librdkafka-rereads.md). A consumer that had a position in a later
epoch, and old metadata, could ask a deposed leader where that epoch ended. It was told -1, which means that the epoch never was. librdkafka then
applies `auto.offset.reset`, and so skips or repeats records.

That answer now waits for the leadership to be confirmed, as OFFSET_OUT_OF_RANGE does.
`deletion::a_deposed_leader_does_not_tell_a_consumer_that_its_successors_epoch_never_was` shows it, and failed without the fix. It costs that one answer a round trip.
