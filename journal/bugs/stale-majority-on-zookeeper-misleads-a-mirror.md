# stale-majority-on-zookeeper-misleads-a-mirror

**Status:** open, not reproduced. **Kind:** A.

**Feature:** mirroring. **Title:** Stale brokers of Kafka on ZooKeeper can mislead a mirror.

**What is left:** If most brokers of a Kafka on ZooKeeper are cut off from their controller, and the mirror reaches no other, its cuts may lack new topics and commits. Stop the mirror during such a partition.

**Met:** in rare faults.

**Found by:** reasoning, as the rest of [two-stale-brokers-of-kafka-mislead-a-mirror](two-stale-brokers-of-kafka-mislead-a-mirror.md).

Such a broker has no request that it passes on to its controller. It reads configs from ZooKeeper itself, so one that is cut off from that too should give no cut.
On KRaft, two brokers that regain their controller together could pass for current in the moment before they have its log. DescribeQuorum tells how far each has fetched, which would close that.
