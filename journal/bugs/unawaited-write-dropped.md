# unawaited-write-dropped

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, by reading.

This was seen by reading. A write with `acks=0` was dropped if its client closed the connection while it lay behind a request of another kind,
behind a write that wanted an answer, or if the connection was reset. A hang-up during any of those gave the whole connection up.

Now only the requests are given up (`node/src/scheduler/connection.rs`). The one that is unanswered gets one turn, and is then answered with nothing. The rest of what has arrived is read to its end,
and the writes that want no answer go in. All else is skipped, so that no commit goes in behind a write that was dropped. No timer is involved, so a closed connection is kept no longer than its writes take. Under a quota that can be long: an independent check still found 300 such sockets after 10 s, as before the fix.

The tests in `scheduler/tests/hang_ups.rs` show it. The case `unawaited-behind-a-poll` stored 0 of 50 writes without the fix. An independent check tried twelve sequences on a real process, closed and reset, and all their writes were stored.

**Attempts that failed.** The first fix waited for the answer however long that took. An independent check then left 500 sockets with a broker, each in a poll of
24 days, without holding any itself. The second waited for 2 s at most, which only made the loss rarer.

What never reached the broker cannot be stored, and a client's kernel drops what it has not sent when the connection is reset. As in Kafka, a write with `acks=0` that fails closes its connection.

**Cost.** What a producer had in flight when it gave up is now read and checked before it is dropped, in its user's share of the time.
