# second-given-up-offsets-count

**Status:** partly fixed. **Kind:** B.

**Feature:** transactions. **Title:** Offsets that KafkaJS gave up twice can count.

**What is left:** If KafkaJS gives up the same offsets twice, and both arrive in its next transaction, they count if that one's coordinator moves too, or if it sends two sets of offsets at once. Make a new producer after a time-out.

**Met:** in rare faults.

**Test:** `offsets_that_kafkajs_gave_up_twice_give_way_at_a_new_coordinator_too`.

**Found by:** reading the fix of [aborted-offsets-count-over-an-open-socket](aborted-offsets-count-over-an-open-socket.md).

**The cause.** The first request is refused, and the second passes for a live client's repeat. Both name no transaction. On Kafka one given-up request is enough.

**The fix.** The two histories differ later. KafkaJS has one set of offsets for each AddOffsetsToTxn, and its own come behind the late ones on the same socket. So the coordinator counts those additions, and says in its permit if there was only one. In the first transaction with offsets after an abort, a set then replaces any before it. This needs cluster version 13.

**The tests.** The case `second-given-up-offsets-count`, `the_same_offsets_that_kafkajs_gave_up_twice_give_way_to_its_own` and `kafkajs_keeps_both_sets_of_offsets_that_it_has_added`.

**The cost.** None that KafkaJS meets. Another nameless client of version 1 that sent two sets for one addition would lose the first.

**What was not built.** Closing the connection. KafkaJS then aborts over a new one, which is again older than an abort, so it might never commit offsets again.

**A fix to try:** Keep the count in the id's record, and as many sets as there were additions.
