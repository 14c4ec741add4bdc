# crowd-is-dropped-not-held-back

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** 450 producers each sent three batches of 1 MB at once, with `acks=0`. A quarter were dropped, with no fault.

**The cause.** Every connection was read, a piece at a time, whether or not there was room for its request. At 512 MiB the broker closed connections, for bytes that waited on itself.

**The fix** (`node/src/scheduler/intake.rs`). Once input takes 256 MiB, only 16 connections at a time may finish a request of over 8 KiB, in a fair order. TCP holds the others back, and the I/O threads give their connections up.
A tenant that holds little does not wait. A client that stalls loses its place after 100 ms. [Far larger requests](crowd-of-huge-writes-is-dropped.md) got past this, so places have since become promises of memory.

To read nothing while memory is short would have left every request half read for good.

**The tests.** The case of this name, and `a_crowd_of_large_writes_is_held_back_and_none_is_dropped`. One run with 2,500 producers lost nothing either.

**The cost.** During such a burst the data thread does all socket work, and the crowd's other large requests wait with its writes.
