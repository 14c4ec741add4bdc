# spare-member-leaves-a-topic-unread

**Status:** fixed. **Kind:** C.

**Found by:** the author of the fix of [new-topics-stall-a-group-with-patterns](new-topics-stall-a-group-with-patterns.md), which caused it. No release had it.

**How it showed.** 262 members of one user subscribed by a pattern that came to match 2,004 topics. Two of those could be seen only from the hosts of the last two members. They were given to nobody, and nobody was told.

**The cause.** Past 500,000 pairs, members with the same pattern and user stood in for each other, although rights also depend on the host.

**The fix.** Each match that the first of them may not see goes to one spare that may (`groups/src/consumer/targets.rs`). That takes one more walk over the topic's ACLs, however many hosts there are.
If none of them can be served, all are now refused. Only the first was, and the others sat idle until it had left.

To let only members at one host stand in for each other would have been shorter, but would refuse most of a large fleet whose ACLs name no host at all.

**The tests.** `past_the_limit_on_pairs_a_topic_that_only_some_hosts_may_see_is_read_from_one_of_them`, which failed without the fix, and `the_search_for_an_allowed_host_finds_what_asking_for_each_would`.

**The cost.** Past that limit, one member may have all the partitions of the topics that only spares may see.
