# topic-that-was-reopened-before-the-raise-is-never-copied-again

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** 0.5.0 promotes a topic of Kafka, and `reopen` calls that off. Kafka takes 100 more records, and the target is upgraded and raised. The mirror says "Nothing will differ", and its status ends with 0.
The operator deletes the promoted topic, since the guide says that "a reopened topic is copied again once you delete the promoted one". It is not. The status no longer lists it, `verify` ends with 0, and a forced promotion says that all is here.
It broke Q36, N81 and M9. It is a regression: 0.5.0 copies the topic again.

**The cause.** At Kafka only `reopen` itself notes that a move is called off, and below version 13 `call_off` does nothing. A mirror learns of closures only from a Shoal (`standing_catalog`), though `closures_at_kafka` could tell. So the deletion is recorded as `Move::Deleted`.
A `reopen` at version 13 that was killed once it had changed Kafka's configs did the same in one trial, although it was run again, since that notes only the topics that it opens.

**The fix.** The mirror and its status ask Kafka whether the topics that a promotion has closed are still so, and take an open one as called off. The deletion of such a topic is recorded as `Move::DeletedAfterClosing`, since it may come before any mirror has looked.

**The tests.** The case, and `the_deletion_of_a_promoted_topic_remembers_that_its_kafka_was_closed`.

**The cost.** While promoted topics of a Kafka lie beside mirrored ones, each plan reads both clusters once more. Whoever opens such a topic at Kafka by hand has called its move off.
