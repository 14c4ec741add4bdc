# closed-source-commits-a-transactions-offsets

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes to copies.

**How it showed.** A transaction had sent offsets of a topic, which was then promoted. It committed, so the source had the group at 10 and the copy at 0.

**The cause.** The promotion saw open transactions only by their records in the promoted partitions.

**The fix.** Before and after it closes the source, it asks each group for stable offsets, and promotes nothing while any of those partitions has a pending one.

**The tests.** The case.

**The cost.** Each look lists the groups once more, and sends one request for each.
