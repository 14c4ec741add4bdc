# clone-at-the-same-addresses-uploads-at-first

**Status:** fixed. **Kind:** B.

**Found by:** reading [the fix for other addresses](clone-uploads-into-productions-store.md).

**How it showed.** A clone in a network of its own took 50 records just after its start. Its original had lost nothing, and later raised a loss alarm.

**The cause.** Until the pulse beat again, the clone looked like the original after a blackout, and uploaded.

**The fix.** Uploads wait until the run holds the store, as deletions do.

**The tests.** The case.

**The cost.** After a restart of all brokers, uploads begin 15 s later. No write or read waits for them.
