# kafka-3-on-zookeeper-cannot-be-mirrored

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** Most of Kafka 3 cannot be mirrored.

**What is left:** Kafka 3.4 and later on ZooKeeper cannot be mirrored, nor can Kafka before 3.5 on KRaft.

**Met:** in one fault.

**Test:** `kafka-3-on-zookeeper-cannot-be-mirrored`, `early-kraft-cannot-be-mirrored`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Nothing was copied, though the check said "Nothing will differ". It breaks N80.

**The cause,** by reading. Those on ZooKeeper advertise Envelope and hang up on it. Early KRaft lacks DescribeUserScramCredentials.

**A fix to try.** Tell Shoal from Kafka by ApiVersions, and take a missing API for no users.
