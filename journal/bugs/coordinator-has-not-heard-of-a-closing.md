# coordinator-has-not-heard-of-a-closing

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A group's coordinator whose metadata lags may confirm a commit after a promotion has closed the topic, and that work is then done twice.

**Met:** in one fault.

**Found by:** reading, while [its neighbour](closed-source-commits-a-transactions-offsets.md) was fixed.

The promotion waits until the partitions' leaders have heard of the closing, and does not ask the coordinators.
