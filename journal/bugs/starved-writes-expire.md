# starved-writes-expire

**Status:** open, not reproduced. **Kind:** C.

**What is left:** With faults on starved brokers, idempotent writes have expired after 120 s, and some were then stored twice.

**Met:** in overload.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** With faults on starved brokers, 26,578 idempotent writes expired after 120 s, and 15 were stored twice. Partitions with a leader and two copies took under a record a second. P15, P12.

**A fix to try:** A regression is "not ruled out". Repeat it under a fixed CPU limit beside 0.2.0, and trace it.
