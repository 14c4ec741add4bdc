# unlisted-topic-passes-for-deleted

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the mirror's cuts on real processes, before any release had them.

**How it showed.** A forced promotion ended with 0, and had transactions in one topic and not in another. In one history the mirror's user had lost its rights to that topic. In the other, a broker of Kafka 4.4 was cut off, and went on listing the topics from before.

**Cause.** A topic that one answer to Metadata lacked counted as deleted, or as never made, so the cut did not wait for it.

**The fix.** The source's list is the union of the first answer and those of two more brokers, in different racks if there are any. A topic that a broker calls unknown when its configs are read is dropped only once the lists agree. A topic that was known and is no longer listed is asked for by name, and a refusal stops the cuts.

**Options.** Kafka's Metadata has no version by which to tell the fresher answer. DescribeQuorum has one, but needs a right on the cluster, and a cluster on ZooKeeper lacks it. To ask every broker would cost 300 lists a second at the brief's size.

**The cost.** Each list takes a second round trip and three more answers. If no other broker answers within 2 s the first list stands alone; a cut then still needs every coordinator and leader.

**The tests.** `topic-that-the-mirror-may-no-longer-see-passes-for-whole`, `stale-broker-of-kafka-hides-a-new-topic` and `a_stale_list_hides_no_topic_and_no_partition`.
