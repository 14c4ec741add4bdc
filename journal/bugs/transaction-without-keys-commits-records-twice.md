# transaction-without-keys-commits-records-twice

**Status:** open, no time. **Kind:** B.

**Feature:** transactions. **Title:** A transaction of KafkaJS can commit records without keys twice.

**What is left:** If one partition refuses a transactional send of records without keys for a while, KafkaJS can commit the others twice, although no answer is lost. Give them keys or partitions.

**Met:** in one fault.

**Test:** `transaction-without-keys-commits-records-twice`.

**Found by:** an independent check of the gateway.

**How it showed.** A broker of a topic with two copies restarts while twelve producers each send two records to four partitions. All commit, and a reader of committed records gets 4 of the 24 twice. 0.5.0 gave 6 twice, and with keys there are none. With three copies, amid kills, pauses and cuts, 2 of 1,296 came twice.

**The cause.** The gateway answers with one partition stored and one retriable error. KafkaJS repeats the whole send, and deals its records to other partitions, where they are in sequence. Unlike in [keyless-kafkajs-stores-twice](keyless-kafkajs-stores-twice.md), the gateway knows that a part was stored.

**A fix to try:** Fail a transactional send for good if a part without keys is stored and another is not, so that it is aborted.
