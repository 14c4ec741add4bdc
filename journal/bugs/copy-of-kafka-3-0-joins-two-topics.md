# copy-of-kafka-3-0-joins-two-topics

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A copy of Kafka 3.0 joins two topics.

**What is left:** If Kafka 3.0 deletes a topic and makes it anew while the mirror stalls, the old copy gets the new topic's records.

**Met:** in rare faults.

**Test:** `copy-of-kafka-3-0-joins-two-topics`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The copy had records of both. Kafka 3.3 holds. It breaks N83.

**The cause,** by reading. `Cluster::fetch` goes by name there, and the epoch is 0 again.

**A fix to try.** Check the topic's id after such a read.
