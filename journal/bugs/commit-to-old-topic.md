# commit-to-old-topic

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A coordinator whose metadata was late turned a topic's name into the id of the deleted topic, and acknowledged a commit that then belonged
to nothing.

The name is now [held](recreated-topic.md) until each partition of the groups' topic has a leader that has reported the deletion, or an
in-sync replica has reported it along with there being no leader. Earlier leaders can then confirm nothing, and later ones have a later
image. A coordinator that stays late is demoted, which ends the wait. Having followers refuse a late leader's appends was considered, and
dropped because it would stop every commit of that coordinator for a deletion that nobody follows with a creation.

`namesakes::a_name_is_held_while_a_coordinator_may_take_it_for_the_old_topic` shows it, and failed without the fix. The planted bug is
`name-is-not-held-for-coordinators`. The cost is that of the hold.
