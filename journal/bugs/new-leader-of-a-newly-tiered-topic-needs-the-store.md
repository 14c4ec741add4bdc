# new-leader-of-a-newly-tiered-topic-needs-the-store

**Status:** fixed. **Kind:** C.

**Found by:** reading, while mending [tiering-begins-while-the-store-is-away](tiering-begins-while-the-store-is-away.md).

**How it showed.** A topic that had deleted records was tiered while the store was away. Its next leader, or one that had restarted, refused the earliest offset until the store was back.

**The cause.** A new leader could not tell deleted records from uploads that the metadata has forgotten.

**The fix.** Every replica remembers where its log started when the topic was tiered, and settles that start as it would have before. From cluster version 11 it keeps that on its disk, until the tier meets the log. [A replica that never saw the topic untiered](late-replica-of-a-newly-tiered-topic-needs-the-store.md) was mended later.

Two ways without new bytes were rejected. A log's tier start is recalled to the metadata, which would delete forgotten uploads. And a floor may stem from local trimming, so it does not show a deletion.

**The tests.** `the_next_leader_of_a_newly_tiered_topic_needs_no_store`, `a_restarted_leader_of_a_newly_tiered_topic_needs_no_store` and `a_log_is_newly_tiered_across_restarts_until_its_tier_has_met_it`.
