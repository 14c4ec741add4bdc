# crowd-of-huge-writes-is-dropped

**Status:** open, no time. **Kind:** A.

**What is left:** A burst of over 512 MiB, in large requests that each take over 100 ms to arrive, gets connections closed, and their writes with `acks=0` dropped.

**Met:** in overload.

**Test:** `crowd-of-huge-writes-is-dropped`.

**Found by:** an independent check of the fixes, before their release.

The case lost 32 of 100 writes of 8 MB that came at 4 MB a second each. Thirty of 30 MB that came at once lost none, though an earlier probe lost 5 of 20 of 40 MB.

**The cause.** A sender that is slow loses [its place](crowd-is-dropped-not-held-back.md), and is then read as its bytes come, with no bound but eviction.

**A fix to try.** Let only the oldest slow senders go on once they hold much. Those that have stalled must then be evicted below the limit, or they hold the rest up for good.
