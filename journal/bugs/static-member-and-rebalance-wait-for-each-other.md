# static-member-and-rebalance-wait-for-each-other

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** A static member and its group's rebalance wait for each other.

**What is left:** If the first static member restarts with `group.protocol=consumer` amid a rebalance, the group stands until its old session ends.

**Met:** in one fault.

**Test:** `static-member-and-rebalance-wait-for-each-other`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The group stood for 40 s, while Java sent 78,000 heartbeats. It holds on Kafka. It breaks N55.

**The cause,** by reading. `Classic::migrants` answers `Unsettled` without looking at the instance.

**A fix to try.** Remove the classic member whose instance asks to join.
