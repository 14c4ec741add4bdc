# refused-first-batch-is-forgotten-in-a-restart

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0, the second.

**How it shows.** The first record of aiokafka 0.12.0 is too large for its topic. The leader restarts cleanly, and the next two records, which are small, both fail. Without the restart they are stored.
That breaks P100. The case holds on Kafka 4.4, and fails on 0.4.0.

**The cause.** Only the connection that had the refusal remembers it (`has_lost_a_batch` in `api/src/data/gaps.rs`). On any other, a producer that the log does not know must begin at sequence 0, unless the topic's name was used before.
By the code a move of the leader, or a connection that closes while idle, does the same.

**The fix.** A producer that the log does not know may begin with the batch that has been its earliest for 10 s, whatever the reason. It used to get OUT_OF_ORDER_SEQUENCE_NUMBER just then. Kafka takes such a batch at once.

**The tests.** The case, and `a_producer_that_the_log_does_not_know_begins_midway_once_it_has_long_sent_nothing_earlier`.

**The cost.** That write waits for 10 s.
