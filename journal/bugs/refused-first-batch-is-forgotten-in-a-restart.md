# refused-first-batch-is-forgotten-in-a-restart

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** A producer whose first batch was refused for good cannot go on after its leader restarts.

**What is left:** If the first batch of an idempotent aiokafka is refused for good, and the leader restarts before the next, its later writes to that partition fail with OUT_OF_ORDER_SEQUENCE_NUMBER. Make the producer anew.

**Met:** in one fault.

**Test:** `refused-first-batch-is-forgotten-in-a-restart`.

**Found by:** an independent check of 0.5.0, the second.

**How it shows.** The first record of aiokafka 0.12.0 is too large for its topic. The leader restarts cleanly, and the next two records, which are small, both fail. Without the restart they are stored.
That breaks P100. The case holds on Kafka 4.4, and fails on 0.4.0.

**The cause.** Only the connection that had the refusal remembers it (`has_lost_a_batch` in `api/src/data/gaps.rs`). On any other, a producer that the log does not know must begin at sequence 0, unless the topic's name was used before.
By the code a move of the leader, or a connection that closes while idle, does the same.

**A fix to try.** Let any producer that the log does not know begin with the batch that it shows to be its earliest, and ask for no reason (`may_never_fill`).
That would also mend the first form of [quiet-producer-dies-at-a-new-replica](quiet-producer-dies-at-a-new-replica.md).
