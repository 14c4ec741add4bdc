# clone-at-the-same-addresses-uploads-at-first

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A clone with its original's addresses can upload to the original's store for its first 8 s. The original then raises a false loss alarm.

**Met:** in rare faults.

**Found by:** reading [the fix for other addresses](clone-uploads-into-productions-store.md). No test shows this yet.

**Cause:** Until the pulse beats again, the clone looks like the original after a blackout.

**A fix to try:** Uploads wait until the run holds the store, as deletions do. That delays them by 15 s after every blackout.
