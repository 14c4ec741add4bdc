# slow-crowd-stalls-a-quick-producer

**Status:** partly fixed. **Kind:** E.

**Feature:** producing. **Title:** Hundreds of slow producers can delay a quick one by 10 s.

**What is left:** On a machine with no idle core, hundreds of producers that send large writes slowly can make another wait for up to 10 s.

**Met:** in overload.

**Test:** `slow-crowd-stalls-a-quick-producer`.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** 450 connections each sent 1 MB at 25 kB/s, and another producer waited 16 s for one write of 30 kB.

**The cause.** Each slow sender kept [one of the 16 places](crowd-is-dropped-not-held-back.md) for a second, while its socket was empty.

**The fix.** It keeps it for 100 ms, so such a crowd passes in under 3 s.

**The test.** The case of this name, which allows 5 s. It holds on a quiet machine, and failed four times at loads of 70 or more. Beside two of those runs, 0.3.0 held. We kept the places all the same, since without them a crowd's writes were dropped.
