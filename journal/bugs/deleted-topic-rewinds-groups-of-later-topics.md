# deleted-topic-rewinds-groups-of-later-topics

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** With no fault, an unrelated topic is deleted, and `t` is made. Sarama copies 90 of its 100 records, and commits offset 90 in the same transaction. A Java consumer of that group logs "Truncation detected" and begins at offset 0, so 90 inputs are processed twice. librdkafka begins at 90. The case holds on Kafka 4.4, where by reading the same commit misleads Java only after the partition's leader has changed. It breaks P56 and P59.

**The cause.** `FirstEpochs` begins every new partition above the epochs of all deleted ones, whatever their names. OffsetFetch hands the committed 0 on, and `Question::end_of_epoch` says that this epoch, which the partition never had, ended at the log's start.

**The fix** has two parts. OffsetFetch tells an epoch below the topic's first as -1, unless the topic may have had a namesake: there the false truncation is what saves a running consumer from skipping records. That alone would leave the bug in every topic that was made again, and in every cluster that has deleted 1,000 topics or raised an alarm, since any name may then have been used. So Sarama's 0, which never means an epoch, is also stored as -1. Only its plain commit to a mirrored topic keeps the 0, which may show a lost history there.

**The tests.** The case, and `an_epoch_that_the_topic_never_had_is_handed_on_only_if_it_may_be_a_namesakes`.

**The cost.** If a consumer of Sarama outlives its topic and commits its old offset, Java no longer goes back by accident. Another Go program that commits 0 by mistake still rewinds Java where there may have been a namesake, or in an added partition. That is the answer to what it has said.
