# transactional-producer-hangs-behind-proxies

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** A transactional librdkafka can hang behind proxies after a blackout.

**What is left:** After a blackout, a transactional librdkafka can hang behind several proxies, or under a wrapper that hides its name.

**Met:** in one fault.

**Test:** `transactional-producer-hangs-behind-proxies`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** The transactional producer can still hang for good behind several proxies, or under a wrapper that hides the library's name.

**A fix to try:** Know it by its user and transactional id, and not by address and name.

**How it showed.** A producer with another `client.software.name` and version committed nothing for 30 s after a blackout, in a Healthy cluster. Under its own name it goes on. The case does not try proxies.
