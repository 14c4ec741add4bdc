# deleted-yet-confirmed

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A leader with late metadata gave the old topic's latest offset, and told a consumer of the new one that it was out of range
(`stale-leader-resets-consumer`). Its followers knew of the deletion, but objected only to an old epoch of a partition that they still had.

A follower now answers anything about a deleted topic with `TopicDeleted`, and says so unasked when it applies the deletion. The leader then
steps down. The [hold on the name](recreated-topic.md) makes sure that such a follower exists.

`namesakes::one_follower_that_knows_frees_the_name_and_stops_its_leader` shows it, and failed without the fix. It costs one message for each
replica of a deleted topic. Clients may briefly get NOT_LEADER_OR_FOLLOWER before UNKNOWN_TOPIC_OR_PARTITION.
