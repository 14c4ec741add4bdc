# deleted-topic-rewinds-groups-of-later-topics

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** Once any topic has been deleted, a commit of Sarama sends Java to the start of a later topic.

**What is left:** In a topic that was made after any other was deleted, a Java consumer starts from the beginning if the group's commit names leader epoch 0. Sarama's `AddMessageToTxn` commits that, and so do Go programs that leave the field out. Commit the record's epoch, or -1.

**Met:** in one fault.

**Test:** `deleted-topic-rewinds-groups-of-later-topics`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** With no fault, an unrelated topic is deleted, and `t` is made. Sarama copies 90 of its 100 records, and commits offset 90 in the same transaction. A Java consumer of that group logs "Truncation detected" and begins at offset 0, so 90 inputs are processed twice. librdkafka begins at 90. The case holds on Kafka 4.4, where by reading the same commit misleads Java only after the partition's leader has changed. It breaks P56 and P59.

**The cause,** by reading. `FirstEpochs` begins every new partition above the epochs of all deleted ones, whatever their names. OffsetFetch hands the committed 0 on, and `Question::end_of_epoch` says that this epoch, which the partition never had, ended at the log's start.

**A fix to try.** Tell a committed epoch below the topic's first as -1, as is done for one that the partition has not reached, unless the topic had a namesake. There the false truncation is what saves a running consumer from skipping records. By their source, Sarama's `AlterConsumerGroupOffsets` and `OffsetCommitRequest.AddBlock` also send 0 unless told otherwise.
