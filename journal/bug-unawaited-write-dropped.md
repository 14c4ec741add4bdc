# unawaited-write-dropped

**Status:** partly fixed. **Kind:** B.

**What is left:** A write with `acks=0` is still dropped if the connection is reset, if the client closes behind a write or an admin request that wanted an answer, or behind a long poll that goes on for 2 s (or at all, for the connection's first such write). Use `acks=all`. `hang_ups::even_the_first_goes_in_behind_a_slower_request` shows it, and is expected to fail.

This was seen by reading. A write with `acks=0` behind an unanswered request of another kind was dropped if the client then closed its
connection, because a hang-up during any such request gave the connection up at once.

Now the request gets one turn in which to be answered, as Metadata is, and 2 s if the connection has sent such a write before
(`node/src/scheduler/connection.rs`). `scheduler/tests/hang_ups.rs` shows both, and failed without the fix.

The first fix waited for the answer however long that took. An independent check then left 500 sockets with a broker, each in a poll of
24 days, without holding any itself. That is why the wait is bounded.
With the bound, the same attack left none.
