# three-cases-failed-once-on-a-busy-machine

**Status:** open, not reproduced. **Kind:** E.

**Feature:** admin. **Title:** A case has failed once, for no known reason.

**What is left:** `stale-broker-of-kafka-keeps-a-short-retention` once ran out of time on a busy machine, before any verdict, and that is not traced.

**Met:** in rare faults.

**Found by:** a run of all tests beside builds and other tests, with 16% of the cores idle.

The other two, and those that failed later, are traced in [cases that failed now and then](../cases-that-failed-now-and-then.md).
