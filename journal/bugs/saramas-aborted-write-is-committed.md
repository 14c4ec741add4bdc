# saramas-aborted-write-is-committed

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** Sarama or kafka-python lost its link to one leader, and aborted. The link returned amid the next transaction, the kernel sent the old write again, and readers got the aborted record.

**The cause.** Both clients keep their epoch and go on to the next sequence. So the late batch came first, had the next sequence, and met an open transaction that had its partition.

**The fix.** A producer's first batch in a partition after an abort gets NOT_ENOUGH_REPLICAS, and counts only when the same connection brings it again. For clients that bear that badly the batch is stored, and a new one over another connection fails the transaction ([the rules](../repeats-as-proof.md)).

**The tests.** `the_first_write_after_an_abort_counts_only_when_its_connection_brings_it_again`, and the cases `saramas-aborted-write-is-committed`, `kafka-pythons-aborted-write-is-committed` and `raw-late-write-joins-the-next-transaction`. The seeds now have a producer that numbers on.

**The cost.** For Java 3 and kafka-python, one retry for each partition of an aborted transaction, at its next write. The same holds after a commit that wrote nothing there, and where a log has forgotten the producer's last marker.

**What failed.** Asking librdkafka too. `abort-of-librdkafka-stalls-the-next-transaction` then stood for 15 s, since its abort hangs while a refused batch awaits its retry. It uses a given-up sequence again, so it is spared. Asking Sarama and franz-go each time failed too, and [a rest remains](renamed-sarama-passes-for-kafkajs.md).
