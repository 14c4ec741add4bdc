# kafkas-older-markers-are-tied-by-clocks

**Status:** open, tried. **Kind:** B.

**What is left:** A forced promotion can tear a transaction that a producer without an epoch for each made at Kafka, if its markers' times lie further apart than that producer's transactions do. It then says so, and ends with 1.

**Met:** in rare faults.

**Test:** `kafkas-older-markers-are-tied-by-clocks`, `busy-standby-of-kafka-is-promoted-without-doubt`.

**Found by:** reasoning, while [a standby's transactions](../whole-transactions.md#a-forced-promotion) were made whole.

**How it showed.** The clocks of two Kafka brokers were 5 s apart, and librdkafka committed to a topic on each, once a second. The mirror was killed amid its writes. The standby had three transactions in one topic and two in the other, and the forced promotion ended with 0. With equal clocks it had as many in both.

**What was fixed.** The promotion no longer ends with 0 on a guess. Where only the clocks tell a producer's transactions apart, the target notes a doubt along with the ties. That passes once the copy is stable up to the ends of that round, and an ordinary promotion does not heed it.
`whatever_the_clocks_say_a_transaction_is_torn_only_under_a_doubt` gives the markers random times.

**The cost.** A producer that commits about as often as the mirror has rounds, or more often, keeps the doubt alive. A forced promotion amid its work ends with 1, though nothing is torn where the clocks agree. `busy-standby-of-kafka-has-whole-transactions` therefore accepts that one message, and still demands whole transactions.

**Why the logs cannot mend the rest.** Take two markers in t and two in u. They may be two transactions over both topics. Or they are three: one in t, one over both, and one in u. Or the same with u first. With unknown clocks all three give the same logs.
The first and second disagree on whether t's first marker commits u's first records, and a mirror can die after that marker. To take them all for one needs every record before any marker, and the second records lie behind the first markers.
Kafka's `__transaction_state` would tell, but needs another right and is compacted. Reading it has not been tried.
