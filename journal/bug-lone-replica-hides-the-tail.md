# lone-replica-hides-the-tail

**Status:** open, no time. **Kind:** E.

**What is left:** A replica that is left alone does not serve what its dead leader acknowledged in the last 25 ms, until a second replica is back. Nothing is lost. `replicas::a_replica_that_is_left_alone_serves_the_last_write` is expected to fail.

A follower learns the high watermark after the producer has its acknowledgement. Left alone, it cannot tell the last acknowledged records from ones that only it holds. If it served those, they could disappear with its disk, which breaks
the second promise. So it waits.

The cure is to acknowledge a write only once every in-sync follower has confirmed the high watermark. That adds a round trip to every write. We did not try it.
