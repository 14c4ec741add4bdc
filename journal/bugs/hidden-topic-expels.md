# hidden-topic-expels

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

When a topic was deleted that a pattern had matched and the member was never told of, the group waited for the member to give it up, and
then expelled it. [A pattern no longer matches such a topic](pattern-then-acl.md). Besides, nobody need confirm giving up a partition of
a deleted topic.

`groups::consumer::a_member_need_not_give_up_a_topic_that_it_was_never_told_of` shows it, and failed with the old behaviour put back.
