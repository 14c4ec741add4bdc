# broken-upgrade-spreads-to-a-broker-that-crashes

**Status:** open, no time. **Kind:** C.

**Feature:** admin. **Title:** A broken upgrade spreads to a broker that crashes.

**What is left:** If the chart's upgrade has stopped at a broken pod and another broker crashes, the guard gives that one the broken release too.

**Met:** in one fault.

**Test:** `broken-upgrade-spreads-to-a-broker-that-crashes`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The cluster had no controller until a rollback. It breaks Q59.

**The cause,** by reading. `next_to_replace` evicts a pod that is down.

**A fix to try.** Replace no pod while one of the newest revision is unready.
