# static-member-that-restarts-amid-a-handover-orphans-partitions

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** A static member of librdkafka has four partitions, and a second joins. The first process ends in its callback for the revocation, and is started again. A minute later the group is Stable, and two partitions have no owner. Nothing is lost. Kafka 4.4 fails in the same way.

**The cause.** The first round of a cooperative rebalance gives the moving partitions to nobody, and counts on their old owner to join again. Its successor took the reduced assignment with no rebalance. It owned nothing that it had to revoke, so it never asked for the second round.

**The fix.** The successor begins a rebalance if the former member's subscription owns a partition that its assignment lacks (`embedded::must_revoke`). Both are on record, so a new coordinator knows it too.

**The tests.** The case, and `a_static_member_that_restarts_before_it_has_handed_over_begins_the_second_round`.

**The cost.** None: that round was due.
