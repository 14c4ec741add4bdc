# second-given-up-offsets-count

**Status:** open, not reproduced. **Kind:** B.

**What is left:** If KafkaJS gives up two requests with offsets, and the second arrives over 200 ms after the first, its offsets count in the next transaction.

**Met:** in rare faults.

**Found by:** reading the fix of [aborted-offsets-count-over-an-open-socket](aborted-offsets-count-over-an-open-socket.md).

The broker takes it for the repeat of the first, which it has refused.
