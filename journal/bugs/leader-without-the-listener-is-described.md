# leader-without-the-listener-is-described

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

DescribeTopicPartitions named a leader that lacked the client's listener, since it asked only whether that broker was live. It now judges leaders and offline replicas as Metadata does.
The test is the case `leader-without-the-listener-is-described`.
