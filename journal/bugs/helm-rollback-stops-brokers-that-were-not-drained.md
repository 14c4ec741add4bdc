# helm-rollback-stops-brokers-that-were-not-drained

**Status:** open, no time. **Kind:** C.

**Feature:** admin. **Title:** `helm rollback` stops brokers that were not drained.

**What is left:** `helm rollback` to a revision with fewer brokers stops those without draining them. Go back with `helm upgrade` instead.

**Met:** in one fault.

**Test:** `helm-rollback-stops-brokers-that-were-not-drained`.

**Found by:** an independent check of 0.5.0.

**How it showed.** After a step from three brokers to six, a rollback stopped half of the partitions. It breaks Q60.

**The cause,** by reading. The check is in the chart's template, and a rollback renders nothing.

**A fix to try.** Enforce it in the cluster, by an admission policy or a hook.
