# copy-of-kafka-3-0-joins-two-topics

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** If Kafka 3.0 deletes a topic and makes it anew while the mirror stalls, the old copy gets the new topic's records. The copy had records of both. Kafka 3.3 holds. It broke N83.

**The cause.** Before Kafka 3.1 a fetch names its topic, and the new topic begins in the same leader epoch as the old.

**The fix.** If an answer has records under a name, its leader is then asked for that topic's id, and the records are dropped unless that is the same.

**The tests.** The case.

**The cost.** One more round trip for each fetch with records, only from Kafka 3.0.
