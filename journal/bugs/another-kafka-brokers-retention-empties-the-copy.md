# another-kafka-brokers-retention-empties-the-copy

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** If Kafka's brokers have different default retentions, a copy can get the shortest, and lose its records at the promotion. The check said "Nothing will differ", and promoted topics lost all their records. It broke M2, P2.

**The cause.** A topic's configs came from whichever of two brokers answered last. Only those from the metadata were compared, and each broker has its own file of defaults.

**The fix.** The defaults come from the brokers of the topic's replicas (`mirror/src/cluster/inherited.rs`). Where those differ, the copy gets the value that keeps most, and the check says so. If all of them are silent, they count with what they last said.

**The tests.** `of_the_values_of_several_brokers_the_one_that_keeps_most_is_taken`, and the case.

**The cost.** One request to each broker of Kafka in each plan. A mirror does not begin while no replica of a chosen topic is up.
