# unawaited-write-dropped

**Status:** partly fixed. **Kind:** B.

**What is left:** A write with `acks=0` is still dropped if the connection is reset, if the client closes behind a write or an admin request that wanted an answer, or if it is the first such write and lies behind a long poll. Use `acks=all`. No test shows the remainder.

This was seen by reading. A write with `acks=0` behind an unanswered request of another kind was dropped if the client then closed its
connection, because a hang-up during any such request gave the connection up at once.

Now the request gets one turn in which to be answered, as Metadata is. A connection that has sent such a write before is kept until the
answer comes, however long that takes (`node/src/scheduler/connection.rs`). `scheduler/tests/hang_ups.rs` shows both, and failed without the
fix. A client that has written so, and hangs up in a long poll, holds its connection until the poll ends.
