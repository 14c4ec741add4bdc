# librdkafka-rereads

**Status:** open, no time. **Kind:** B.

**What is left:** On a very busy machine, a librdkafka consumer of the new protocol may read records again after a rebalance: once one record, by the client's own race, and once a partition from its start, for a reason that is not known. Nothing is lost. No test is marked for this.

Two of about 700 runs of `groups::a_consumer_group_rebalances_through_the_loss_of_its_coordinator`, made 48 or 64 at a time, failed on what a member read.
In the one with traces, librdkafka paused a partition for a rebalance at offset 2438 while the application was taking that record, and resumed there. No broker took part in that.
In the other, a member that was given back a partition began at offset 0, though 680 was committed. It had no traces. We suspect the client, since the members' own reads of the committed offsets were right, but **have not shown it.**
