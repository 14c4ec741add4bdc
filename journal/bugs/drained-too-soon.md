# drained-too-soon

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`shoal drain` asked the brokers in turn, and took "no such broker" from one that was cut off for done. The broker still had an only copy.

It now believes only the status of a registered broker that names a controller, which by [healthy-from-the-past](healthy-from-the-past.md) is no older than the question. Without one it goes
on waiting. ListPartitionReassignments, on which Kafka's tool says that a move is complete, fails without an echo.

The case failed before the fix, and holds with it. The command's part has no other test.
