# lists-fail-in-a-clean-restart

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.4.0.

**How it showed.** In a rolling restart Java's admin client got NOT_COORDINATOR for 61 of 117 lists of groups, and 60 of 116 lists of transactions. Flink's exactly-once sink lists transactions when it starts, and its job failed 18 more times. Release 0.3.0 gave short lists instead.

**The cause.** [An earlier fix](stock-list-misses-groups-in-a-clean-restart.md) refused lists for 2 s after a broker had lost a shard, with an error that Java does not retry.

**The fix.** From cluster version 12, [the old leader fetches that shard's list](../whole-lists.md) for Java.

**The tests.** The case of this name, `java_is_given_the_shards_that_the_broker_has_just_lost` and `they_stay_owed_for_as_long_as_it_is_told_to_ask_again`.

**The cost.** For those 2 s Java's list of transactions can name one twice.
