# second-given-up-offsets-count

**Status:** partly fixed. **Kind:** B.

**Feature:** transactions. **Title:** Offsets that KafkaJS gave up twice can count.

**What is left:** If KafkaJS gives up the same offsets twice, and both arrive in its next transaction, they count if that one adds offsets twice. Make a new producer after a time-out.

**Met:** in rare faults.

**Test:** `offsets_that_kafkajs_gave_up_twice_give_way_to_two_sets_of_its_own`.

**Found by:** reading the fix of [aborted-offsets-count-over-an-open-socket](aborted-offsets-count-over-an-open-socket.md).

**The cause.** The first request is refused, and the second passes for a live client's repeat. Both name no transaction. On Kafka one given-up request is enough.

**The fix.** The two histories differ later. KafkaJS has one set of offsets for each AddOffsetsToTxn, and its own come behind the late ones on the same socket. So the coordinator counts those additions, and says in its permit if there was only one. In the first transaction with offsets after an abort, a set then replaces any before it. This needs cluster version 13.

**The tests.** The case `second-given-up-offsets-count`, `the_same_offsets_that_kafkajs_gave_up_twice_give_way_to_its_own` and `kafkajs_keeps_both_sets_of_offsets_that_it_has_added`.

**The cost.** None that KafkaJS meets. Another nameless client of version 1 that sent two sets for one addition would lose the first.

**What was not built.** Closing the connection. KafkaJS then aborts over a new one, which is again older than an abort, so it might never commit offsets again.

**The second fix.** A coordinator that did not see the transaction begin says so in its permit. A set that would leave others standing then gets INVALID_TXN_STATE, and KafkaJS aborts (`after_offsets_that_kafkajs_gave_up_twice_a_new_coordinator_has_it_abort`).
That also fails a sound transaction with two sets, if it follows an abort and its coordinator moves between them.

**A fix to try:** Keep as many sets as there were additions, and refuse one more.
