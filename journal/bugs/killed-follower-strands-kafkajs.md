# killed-follower-strands-kafkajs

**Status:** open, no time. **Kind:** C.

**What is left:** KafkaJS that reads from the follower in its rack gets nothing for up to five minutes while that broker is down. Name no rack with KafkaJS.

**Met:** in one fault.

**Test:** `killed-follower-strands-kafkajs`.

**Found by:** an independent check of the fixes after 0.3.0.

**The cause** is in KafkaJS. `findReadReplicaForPartitions` looks for the leader among the offline replicas, and not for the preferred one. It then asks no broker at all, so none can redirect it.

**A fix to try.** Never send KafkaJS to a follower. That takes reads in its own rack from it (P109).
