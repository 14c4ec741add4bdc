# restart-fails-all-later-transactions-without-keys

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the gateway.

**How it showed.** A broker of a topic with two copies restarts amid sends of four records to three partitions. Afterwards 12 of 12 producers get UNKNOWN_PRODUCER_ID in each of five transactions. With keys none does, nor on 0.5.0. With three copies, amid kills, pauses and cuts, one producer of two got that error 170 times.

**The cause.** By reading: the gateway repeats no transactional batch but for a moved leader, so one partition's error fails the whole send. KafkaJS deals the records out anew under the same sequences, which the other leaders refuse for good. The abort should free those sequences, but [the failure reaches the leaders too late](one-refused-record-fails-all-later-transactions.md).

**The fix.** A transaction that is redone after a final error now gets through its tunnels. [The gateway](../gateway.md) got that while this check ran on an earlier build. The case of this name failed on that build, and held in one run after.
