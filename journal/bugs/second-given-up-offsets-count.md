# second-given-up-offsets-count

**Status:** limit. **Kind:** B.

**Feature:** transactions.

**What is left:** If KafkaJS gives up two requests with the same offsets, and the second arrives over 200 ms after the first, they count in its next transaction. Make a new producer after a time-out.

**Met:** in rare faults.

**Test:** `second-given-up-offsets-count`, `the_same_offsets_that_kafkajs_gave_up_twice_count`.

**On Kafka:** `second-given-up-offsets-count` ends the same, and there one given-up request is enough. `given-up-offsets-of-a-replaced-producer-do-not-count` shows the remedy on both.

**Two histories:** Two requests of an aborted transaction arrive late. Or a live client sends its offsets, is told to ask again, and does. Both are two equal requests on one connection, and name no transaction.

**Found by:** reading the fix of [aborted-offsets-count-over-an-open-socket](aborted-offsets-count-over-an-open-socket.md).

**The cause.** The broker took any later request for the repeat of the first, which it had refused.

**The fix.** Only the same offsets of the same group are a repeat. Any others are first refused in their turn.

**Why not more.** Two equal requests on one connection are just what a live client sends. To close the connection would tell them apart, but fails all else that KafkaJS has under way on it, and with that its transaction.

**The tests.** `other_offsets_that_kafkajs_gave_up_do_not_pass_for_a_repeat`.

**The cost.** A connection remembers up to 64 checksums.
