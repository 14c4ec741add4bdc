# reminder-makes-kafkajs-lose-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** After another topic's leader had moved, ten new producers of KafkaJS lost 13 of 40 confirmed records without keys, and doubled 15.

**The cause.** [An attempt at another bug](kafkajs-loses-records-in-a-rolling-restart.md) had a new leader refuse that client once. KafkaJS runs its partitioner again for a retry, and still leaves out the brokers that have answered.

**The fix.** That attempt is undone.

**The tests.** `another-topics-move-makes-kafkajs-lose-records` and `new-kafkajs-loses-records-after-a-move`.
