# new-topics-stall-a-group-with-patterns

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** 2,000 members subscribed by a pattern that matched nothing. Then 20,000 such topics were made, and the next heartbeat silenced the broker for 20 s.

**The cause.** The limit on pairs of member and topic was checked only when a member asked for more. The assignment then walked 40 million.

**The fix.** The assignment keeps the limit itself (`groups/src/consumer/targets.rs`). From 500,000 pairs on, members with the same pattern and user stand in for each other: some read all the topics, and the others are spares.
A member for which nobody can stand in is told GROUP_MAX_SIZE_REACHED. To work out each pair of pattern and user once would not have done, since rights also depend on the host.

**Elsewhere,** by reading. Three more kinds of work now have a budget, and go on at the next heartbeat or poll: trying patterns on new topics, the rounds in which the uniform assignor evens shares out, and the timers of many large groups that ring together.
A member keeps the topics on which its pattern has yet to be tried.

**The tests.** The case, and `new_topics_past_the_limit_on_pairs_…` in `api/tests/api/groups/bounds.rs`. The budgets have `patterns_are_tried_over_several_heartbeats_…` and `sessions_that_end_together_…` there, and
the assignor's `a_chain_of_subscriptions_…`. Each of those three failed with its budget lifted.

**What failed.** The first form of this fix could [leave a topic unread](spare-member-leaves-a-topic-unread.md).

**The cost.** A group at twice its limit has idle members, and the log says so.
