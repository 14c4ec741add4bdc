# ready-though-out-of-sync

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A slow broker's `/readyz` is 200 while its copies are out of sync. In a roll, also wait for `shoal status --wait`.

**Met:** in one fault.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** `/readyz` is 200 with copies out of sync, so a roll that waits only for it goes on. P76 is broken. This was the "fix" of `slow-broker-fails-readiness`.

**A fix to try:** Two probes: one for serving, and one for "another may stop".
