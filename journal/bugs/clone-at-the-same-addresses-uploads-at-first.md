# clone-at-the-same-addresses-uploads-at-first

**Status:** open, tried. **Kind:** B.

**What is left:** A clone with its original's addresses can upload to the original's store for its first 8 s. The original then raises a false loss alarm.

**Met:** in rare faults.

**Test:** `clone-at-the-same-addresses-uploads-at-first`.

**Found by:** reading [the fix for other addresses](clone-uploads-into-productions-store.md).

**How it showed.** A clone in a network of its own took 50 records just after its start. Its original had lost nothing, and later raised a loss alarm. If the clone was written to 30 s later, there was none.

**Cause:** Until the pulse beats again, the clone looks like the original after a blackout.

**What was tried.** Uploads waited until the run held the store, as deletions do. The case then held. But [one cut-off broker stopped all uploads](cut-off-broker-stops-all-uploads.md) of a restarted cluster, which is worse than a false alarm, so that is undone.

**A fix to try:** The same, once a run that has long had no controller stops beating, or says so in its beat.
