# topic-that-was-reopened-before-the-raise-is-never-copied-again

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** A topic that was reopened at Kafka before cluster version 13 drops out of its mirror.

**What is left:** If a move from Kafka was called off before cluster version 13, and its promoted topic is deleted after the raise, it is not copied again, and the status and `verify` end with 0. Run `shoal mirror reopen --from` with its name in `--topics`, as the mirror's warning says.

**Met:** in one fault.

**Test:** `topic-that-was-reopened-before-the-raise-is-never-copied-again`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** 0.5.0 promotes a topic of Kafka, and `reopen` calls that off. Kafka takes 100 more records, and the target is upgraded and raised. The mirror says "Nothing will differ", and its status ends with 0.
The operator deletes the promoted topic, since the guide says that "a reopened topic is copied again once you delete the promoted one". It is not. The status no longer lists it, `verify` ends with 0, and a forced promotion says that all is here.
It breaks Q36, N81 and M9. It is a regression: 0.5.0 copies the topic again.

**The cause.** At Kafka only `reopen` itself notes that a move is called off, and below version 13 `call_off` does nothing. A mirror learns of closures only from a Shoal (`standing_catalog`), though `closures_at_kafka` could tell. So the deletion is recorded as `Move::Deleted`.
A `reopen` at version 13 that was killed once it had changed Kafka's configs did the same in one trial, although it was run again, since that notes only the topics that it opens.

**A fix to try.** Let the mirror and its status ask Kafka whether a promoted topic is still closed, and note what they find.
