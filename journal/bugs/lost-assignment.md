# lost-assignment

**Status:** fixed. **Kind:** B.

**Found by:** a run of the tests.

`groups::a_consumer_group_rebalances_through_the_loss_of_its_coordinator` failed in a run of the whole suite: the group never committed one partition. It failed in the same way in one of about 700 further runs, that time with the client's traces on.
A heartbeat of the new protocol had timed out after 0.5 s, and its answer held the member's new partition. We sent an assignment again only to a client that repeated all its settings, as Java's does after an error.
librdkafka does not, so the group counted the partition as that member's, and nobody read it, with no error. The first failure left no client's trace, so that it had this cause is inference.

The coordinator now repeats the assignment in every answer until the member has said that it owns just that (`groups/src/consumer/beat.rs`).
`an_assignment_is_repeated_until_its_member_says_that_it_has_it` failed without the fix. The fault test is unchanged. An independent check, by reading only, found no lost answer that is not made up for.

**Cost.** The confirmation is not written down, so a new coordinator repeats a member's assignment in each answer until that member next names its partitions.
