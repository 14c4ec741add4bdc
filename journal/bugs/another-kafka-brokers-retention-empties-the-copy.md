# another-kafka-brokers-retention-empties-the-copy

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** Another Kafka broker's retention empties the copy.

**What is left:** If Kafka's brokers have different default retentions, a copy can get the shortest, and lose its records at the promotion.

**Met:** in one fault.

**Test:** `another-kafka-brokers-retention-empties-the-copy`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The check said "Nothing will differ", and promoted topics lost all their records. It breaks M2, P2.

**The cause,** by reading. `add_configs` compares only shared configs, and takes any one broker's answer.

**A fix to try.** Ask the topic's replicas, and take the value that keeps most.
