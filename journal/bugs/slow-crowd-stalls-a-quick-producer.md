# slow-crowd-stalls-a-quick-producer

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** 450 connections each sent 1 MB at 25 kB/s, and another producer waited 16 s for one write of 30 kB.

**The cause.** Each slow sender kept [one of the 16 places](crowd-is-dropped-not-held-back.md) for a second, while its socket was empty.

**The fix.** It keeps it for 100 ms, so such a crowd passes in under 3 s.

**The test.** The case of this name.
