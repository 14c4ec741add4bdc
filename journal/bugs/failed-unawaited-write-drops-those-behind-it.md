# failed-unawaited-write-drops-those-behind-it

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** A client sent 101 writes with `acks=0` at once. The first was for a deleted topic, and none of the others was stored.

**The cause.** A hang-up is the only way to make such a producer ask for metadata, and it came at once.

**The fix.** The scheduler first takes the writes with `acks=0` that have arrived, and hangs up when the socket is empty. If it never was, it hung up after a second, and [what was held back that long was dropped, until a later fix](held-back-unawaited-writes-are-dropped.md). A bound in bytes [did worse](dismissed-producer-never-hears-of-the-new-leader.md).

To close only our half would lose nothing that is still on its way. But a client that never reads would not notice, and would go on writing to the wrong broker.

**The tests.** The case of this name, and `a_dismissed_connection_is_closed_once_the_writes_that_have_arrived_are_in`.

**The cost.** A producer that never pauses hears of a new leader that much later.
