# no-alert-fires-when-every-pod-is-gone

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** No alert fires when every pod is gone.

**What is left:** If every broker leaves Prometheus's discovery, no alert fires.

**Met:** in rare faults.

**Test:** `no-alert-fires-when-every-pod-is-gone`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Nothing fired or was pending after 170 s. It breaks P77.

**The cause,** by reading. Without a target there is no `up`, so `max(up) == 0` is empty.

**A fix to try.** Go by `max_over_time(shoal_build_info[1d])`, unless some `up` is 1.
