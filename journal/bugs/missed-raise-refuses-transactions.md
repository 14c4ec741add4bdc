# missed-raise-refuses-transactions

**Status:** open, no time. **Kind:** E.

**What is left:** A broker that is cut off just before the raise from cluster version 9 gives a transactional producer's FindCoordinator a final error, until it notices the cut. The producer must be started again.

**Met:** in one fault.

**Test:** `a_broker_that_has_missed_the_raise_ends_no_search_for_a_transactions_coordinator`.

**Found by:** reading, after the simulator's seeds 910008752 and 920000911 had shown the same of InitProducerId, which is fixed.

**The cause.** FindCoordinator goes by the broker's own metadata. Its refusal is final on purpose, or a producer would wait for ever at a cluster that really has version 9.
No seed can show it, since the simulator's clients retry every error of that request.

**A fix to try.** Refuse only once the metadata is known to be current.
