# calm-cluster-is-not-calm

**Status:** open, not reproduced. **Kind:** E.

**Feature:** failover. **Title:** At full size, replicas fall behind without any fault.

**What is left:** At full size and with no fault, up to 3% of the partitions can be short of a replica, on machines whose hosts take their cores.

**Met:** in overload.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** With no fault at full size, 1.4 to 3.4% were short of a copy, and in each run a slow broker lost its leaders six to eight times. Balancing moved about 150 copies after the load had ended. P27 and P70 are listed as held.

**A fix to try:** Let readings of load expire.

**Seen again** [before 0.5.0](../where-the-time-goes.md), on machines whose hosts took up to two thirds of their cores: 13% were short of a copy, and 18 brokers were demoted in 100 s.

**After 0.5.0,** [on such machines](../full-size-in-turn.md#the-answer), no broker was demoted and no election held. But 0.5 and 2.7% were short of a copy, where 0.5.0 had 11% in the same sitting.
