# restless-producer-of-kafka-stops-cuts

**Status:** open, no time. **Kind:** E.

**Feature:** mirroring. **Title:** A producer of Kafka that never rests stops all cuts.

**What is left:** A mirror of Kafka takes no cut while a producer without an epoch for each transaction commits in every one of its rounds, and then names that producer.

**Met:** in one fault.

**Two histories:** The topics t and u each have two commit markers of one producer. They may be two transactions over both topics, or three: one in t, one over both, and one in u. Kafka's markers have no numbers, so both give the same logs.

**Test:** `restless-producer-of-kafka-stops-cuts`.

**Found by:** an independent check of 0.4.0, as the rest of [kafkas-older-markers-are-tied-by-clocks](kafkas-older-markers-are-tied-by-clocks.md).

The check ran rounds against 16 producers of librdkafka. Near Kafka, at 37 commits a second each, a cut took five rounds at most. With a round trip of 40 ms, cuts came at 9 commits a second, and none at 28. Run the mirror near Kafka.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Cut the topics of other producers apart.

**What stands in the way.** Nothing was built. The ends of several brokers cannot be read in a known order in less than a round trip, so no round from afar fits between two such commits.
A cut that leaves this producer's bound where it was could free other producers' transactions in other partitions. But it could vouch for no later time, and carry no group's commits, since any may rest on this producer's records. That takes a time for each topic.
Kafka's `__transaction_state` names each transaction's partitions, and would tell the two histories apart, for a user who may read it.
