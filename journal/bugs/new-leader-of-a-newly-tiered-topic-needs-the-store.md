# new-leader-of-a-newly-tiered-topic-needs-the-store

**Status:** partly fixed. **Kind:** C.

**What is left:** If a topic that has deleted records is tiered while the store is away, and a broker that restarts then leads it, the earliest offset is unknown until the store is back.

**Met:** in rare faults.

**Test:** `a_restarted_leader_of_a_newly_tiered_topic_needs_no_store`.

**Found by:** reading, while mending [tiering-begins-while-the-store-is-away](tiering-begins-while-the-store-is-away.md).

**The cause.** A new leader could not tell deleted records from uploads that the metadata has forgotten.

**The fix.** Every replica remembers where its log started when the topic was tiered, and settles that start as it would have before. One that has restarted since does not know it.

**The tests.** `the_next_leader_of_a_newly_tiered_topic_needs_no_store`.
