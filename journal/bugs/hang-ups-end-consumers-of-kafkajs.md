# hang-ups-end-consumers-of-kafkajs

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** Three brokers were cut from each other for 10 s. Of 20 consumers of KafkaJS, 7 to 17 crashed with "Failed to find group coordinator", and did not restart.

**The cause.** A broker that is cut off hangs up on FindCoordinator. If all do, KafkaJS throws an error that it does not retry.

**The fix.** A client with KafkaJS's version that names no software is told the coordinator on record, if that is another broker. Whatever then goes wrong is retried. The broker still hangs up afterwards, so that no client keeps asking it.

**The tests.** The case, and `but_it_first_tells_kafkajs_of_a_coordinator_that_is_another_broker`.

**The cost.** The answer may be out of date, and then costs the client one retry.
