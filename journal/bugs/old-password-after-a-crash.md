# old-password-after-a-crash

**Status:** open, not reproduced. **Kind:** D.

**What is left:** After a crash and without a controller, a broker can take a replaced password for `shoal status`.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** After a crash and without a controller, a broker takes a password whose change it had confirmed 15 s before. That gets only `shoal status`. The cause is supposed.

**A fix to try:** Apply revocations from the whole local log.
