# hang-up-ends-the-admin-of-an-older-sarama

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** After a broker had hung up on one of its lists, an admin client of Sarama 1.45 failed every list until it was made anew.

**The cause.** Brokers [closed the connection](kafka-go-lists-some-groups-without-an-error.md) where that client would take a refusal for an empty list. It never connects again.

**The fix.** Sarama gets an answer of one byte instead. It reports that it cannot decode that, and keeps its connection. To hold the list lost on reading: Sarama's time-out of 30 s ends the connection just as well, and a late answer would lack the groups that had moved to brokers which had answered already.

**The tests.** The case of this name, which failed before, and `a_client_that_may_overlook_the_error_of_a_list_gets_no_list`.

**The cost.** The error says "insufficient data to decode packet", and not why. A broker that restarts, or that sends a description elsewhere as in 0.3.0, still closes the connection.
