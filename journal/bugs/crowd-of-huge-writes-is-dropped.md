# crowd-of-huge-writes-is-dropped

**Status:** open, not reproduced. **Kind:** A.

**What is left:** A burst of over 512 MiB in requests of tens of megabytes gets connections closed, and their writes with `acks=0` dropped.

**Met:** in overload.

**Found by:** an independent check of the fixes, before their release.

One probe, with no control, lost 5 of 20 writes of 40 MB. No test shows it yet. [The places](crowd-is-dropped-not-held-back.md) count requests, and should count the bytes that those announce.
