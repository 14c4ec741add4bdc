# late-writes-outlast-their-leader

**Status:** open, not reproduced. **Kind:** B.

**What is left:** If two aborted writes of the explicit flow arrive late, their leader then changes, and the producer redoes only the first, the second is committed.

**Met:** in rare faults.

**Found by:** reading the fix of [redone-write-lets-an-aborted-one-in](redone-write-lets-an-aborted-one-in.md).

Only the old leader knew over which connection they came. A new one could refuse every such retry after an abort, at the price of aborts in ordinary failovers.
