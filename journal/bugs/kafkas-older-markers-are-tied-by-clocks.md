# kafkas-older-markers-are-tied-by-clocks

**Status:** fixed. **Kind:** B.

**Found by:** reasoning, while [a standby's transactions](../whole-transactions.md#a-forced-promotion) were made whole.

**How it showed.** The clocks of two Kafka brokers were 5 s apart, and librdkafka committed to a topic on each, once a second. The mirror was killed amid its writes. The standby had three transactions in one topic and two in the other, and the forced promotion ended with 0. With equal clocks it had as many in both.

**The first fix.** Release 0.4.0 noted a doubt wherever only the clocks told transactions apart, so that the promotion ended with 1. A busy producer kept that doubt alive.

**The fix.** No clock is used. [A cut](../mirror-cuts.md) covers such a producer's markers only up to ends at which it was seen between two commits.

**The tests.** `kafkas-older-markers-are-tied-by-clocks`, `busy-standby-of-kafka-has-whole-transactions`, and every seed of the simulator (`the_first_seeds_keep_every_promise`).

**What stays.** [A producer that is never seen between two commits](restless-producer-of-kafka-stops-cuts.md) keeps every cut from coming.
