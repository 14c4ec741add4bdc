# librdkafka-lists-some-groups-without-an-error

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** In a rolling restart, 51 of 143 lists without an error lacked groups, and one had 8 of 30. On Kafka 4.4, 1 of 197 did. It also showed with a paused or cut-off controller. `list_consumer_groups` gave no short list without an error. It breaks Q8.

**The cause.** A broker that has just lost groups refuses its list with NOT_COORDINATOR for 2 s (`Lists::cover`). This call seems to keep only the error of the last broker to answer, so all the groups of one that refuses are left out.

**The fix.** The older call, which alone uses version 0, gets a refusal only after 3 s. By then the other brokers have answered, so the error is the last.

**What lost,** on reading. To answer as Java is answered would leave the refusals for a coordinator that still loads, or a peer that does not answer.

**The tests.** The case, and `the_older_call_of_librdkafka_hears_a_refusal_after_the_other_brokers_have_answered`.

**The cost.** Such a call takes 3 s to fail, and so long its connection waits. A broker that takes longer still, and then succeeds, would hide the error again.
