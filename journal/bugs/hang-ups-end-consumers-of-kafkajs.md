# hang-ups-end-consumers-of-kafkajs

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** Three brokers were cut from each other for 10 s. Up to 17 of 20 consumers of KafkaJS ended for good with "Failed to find group coordinator".

**The cause.** Every broker hung up on FindCoordinator. KafkaJS tries each once, and does not restart if none names a coordinator. An error code would end it too.

**The fix.** A broker that is cut off names a coordinator, and then hangs up, whoever asks. That is the one on record, or a possible successor if the cut has stopped that one. A wrong guess is refused by the broker that it names, with an error that clients retry.

**The tests.** The case of this name, which failed before, and `but_it_first_names_the_coordinator_on_record_or_its_own_successor`.

**The cost.** A client may try a wrong coordinator before it asks elsewhere. If that one has lost power, this takes its connection's time-out.
