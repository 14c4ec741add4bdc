# single-copy-stalls-behind-a-deletion

**Status:** fixed. **Kind:** C.

**Found by:** [the storm of copies](../copy-storm.md), with seed 5. No release had it.

**How it showed.** The source had deleted records beyond the copy's end, and was busy with transactions. Every `mirror --once` failed after 45 s, with OffsetOutOfRange.

**The cause.** Three things waited for each other. The copy's new start lay beyond batches that were held back with a marker. Those waited for all partitions to be read up to later ends. And the flow read no further than its goals until every start had been raised.

**The fix.** The copy reads on as soon as it has reached its goals, and waits for the starts last.

**The tests.** The case.

**The cost.** None.
