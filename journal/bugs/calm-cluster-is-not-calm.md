# calm-cluster-is-not-calm

**Status:** open, not reproduced. **Kind:** E.

**Feature:** failover. **Title:** At full size, replicas fall behind without any fault.

**What is left:** At full size and with no fault, replicas fall behind and slow brokers lose their leaders.

**Met:** in overload.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** With no fault at full size, 1.4 to 3.4% were short of a copy, and in each run a slow broker lost its leaders six to eight times. Balancing moved about 150 copies after the load had ended. P27 and P70 are listed as held.

**A fix to try:** Let readings of load expire.
