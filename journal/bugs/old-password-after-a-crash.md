# old-password-after-a-crash

**Status:** open, no time. **Kind:** D.

**What is left:** After a crash and without a controller, a broker can take a replaced password for `shoal status`.

**Met:** in rare faults.

**Test:** `old-password-after-a-crash`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** After a crash and without a controller, a broker takes a password whose change it had confirmed 15 s before. That gets only `shoal status`. The cause is supposed.

**A fix to try:** Apply revocations from the whole local log.

**How it showed.** A broker took the new password, and all three were killed at once. Started alone, it gave the status for the old one, in both of two runs. It did not after clean stops, nor in one run with 3 s before the kill.
