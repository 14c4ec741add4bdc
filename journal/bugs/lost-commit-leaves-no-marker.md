# lost-commit-leaves-no-marker

**Status:** limit. **Kind:** A.

**What is left:** If `__transaction_state` is forced to give up a commit before any partition has its marker, that transaction is aborted as a whole, under the alarm of that override. If the same loss took the record of its first use of a group, that group's offsets may stay committed.

**Met:** in rare faults.

**Two histories:** In one, a producer writes and dies. In the other it commits, and every disk with that decision is lost before a marker is stored. The partitions and what is left of the coordinator's log are equal, and the first must abort.

**Test:** `a_transaction_without_any_marker_is_aborted_whether_or_not_it_had_committed`.

**Found by:** the design of [the inquest](../inquests.md), as the rest of [given-up-transaction-state](given-up-transaction-state.md).

A group keeps no markers. So an inquest leaves the choice to an operator if the id is on record as using a group that no longer waits. It cannot know of a group that only lost records named.
