# late-end-of-kafkajs-outlasts-its-coordinator

**Status:** open, not reproduced. **Kind:** B.

**What is left:** Behind a proxy that keeps its socket open, a late EndTxn of KafkaJS can end the next transaction if the coordinator has moved away and back.

**Met:** in rare faults.

**Found by:** reading the fix of [new-term-forgets-the-connection-that-kafkajs-has-left](new-term-forgets-the-connection-that-kafkajs-has-left.md).

The broker does not know which connection the producer has used meanwhile.
