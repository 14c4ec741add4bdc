# copy-of-a-forced-tier-guesses-outcomes

**Status:** open, not reproduced. **Kind:** B.

**What is left:** After a tiered partition has lost every disk, a mirror or backup may give its transactions wrong outcomes.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** `Shortfall::make_up`; `Replicas::read`. Markers beyond the last object die with the disks. The source still knows the outcomes, but a mirror or backup gives them those of later markers (M4, M8).
