# missed-raise-refuses-transactions

**Status:** fixed. **Kind:** E.

**Found by:** reading, after the simulator's seeds 910008752 and 920000911 had shown the same of InitProducerId, which is fixed.

**How it showed.** A broker that was cut off just before the raise from cluster version 9 gave a transactional producer's FindCoordinator a final error.

**The cause.** FindCoordinator went by the broker's own metadata. Its refusal was final on purpose, or a producer would have waited for ever at a cluster that really had version 9.
No seed could show it, since the simulator's clients retry every error of that request.

**The fix.** [No client is served below version 11](../oldest-cluster-version.md), so the refusal is deleted.

**The tests.** `a_broker_that_has_missed_the_raise_ends_no_search_for_a_transactions_coordinator`, now for the raise to 12.
