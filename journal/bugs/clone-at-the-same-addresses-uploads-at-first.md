# clone-at-the-same-addresses-uploads-at-first

**Status:** open, no time. **Kind:** B.

**What is left:** A clone with its original's addresses can upload to the original's store for its first 8 s. The original then raises a false loss alarm.

**Met:** in rare faults.

**Test:** `clone-at-the-same-addresses-uploads-at-first`.

**Found by:** reading [the fix for other addresses](clone-uploads-into-productions-store.md).

**How it showed.** A clone in a network of its own took 50 records just after its start. Its original had lost nothing, and later raised a loss alarm. If the clone was written to 30 s later, there was none.

**Cause:** Until the pulse beats again, the clone looks like the original after a blackout.

**A fix to try:** Uploads wait until the run holds the store, as deletions do. That delays them by 15 s after every blackout.
