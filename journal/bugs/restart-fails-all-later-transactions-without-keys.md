# restart-fails-all-later-transactions-without-keys

**Status:** open, no time. **Kind:** E.

**Feature:** transactions. **Title:** One restart can fail all later transactions of a KafkaJS without keys.

**What is left:** If one partition refuses a transactional send of records without keys for a while, KafkaJS can fail every later transaction, although the cluster is well again. Make a new producer, or give the records keys.

**Met:** in one fault.

**Test:** `restart-fails-all-later-transactions-without-keys`.

**Found by:** an independent check of the gateway.

**How it showed.** A broker of a topic with two copies restarts amid sends of four records to three partitions. Afterwards 12 of 12 producers get UNKNOWN_PRODUCER_ID in each of five transactions. With keys none does, nor on 0.5.0. With three copies, amid kills, pauses and cuts, one producer of two got that error 170 times.

**The cause.** By reading: the gateway repeats no transactional batch but for a moved leader, so one partition's error fails the whole send. KafkaJS deals the records out anew under the same sequences, which the other leaders refuse for good. The abort should free those sequences, but [the failure reaches the leaders too late](one-refused-record-fails-all-later-transactions.md).

**A fix to try:** That of the other entry.
