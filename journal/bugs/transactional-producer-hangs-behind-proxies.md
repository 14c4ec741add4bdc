# transactional-producer-hangs-behind-proxies

**Status:** open, not reproduced. **Kind:** C.

**What is left:** After a blackout, a transactional librdkafka can hang behind several proxies, or under a wrapper that hides its name.

**Met:** in one fault.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** The transactional producer can still hang for good behind several proxies, or under a wrapper that hides the library's name.

**A fix to try:** Know it by its user and transactional id, and not by address and name.
