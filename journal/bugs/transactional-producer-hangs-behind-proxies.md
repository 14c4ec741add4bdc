# transactional-producer-hangs-behind-proxies

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** A transactional librdkafka can hang behind proxies after a blackout.

**What is left:** After a blackout, a transactional librdkafka can hang if its new connection comes from another address, as behind several proxies. Restart it.

**Met:** in one fault.

**Test:** `transactional_producer_hangs_behind_proxies`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** In the test its new connection is not [hung up on](librdkafka-hangs-after-a-blackout.md). No real proxy was tried.

**The cause.** The waiting producer does not say who it is, so its coordinator goes by its address and software. [A hidden name](renamed-librdkafka-hangs-after-a-blackout.md) no longer matters.

| Option | Why it was not built |
|---|---|
| Leave the address out | After a blackout every idle client of that version looks like it. They would use up its five hang-ups, and [suffer them](innocent-connections-are-closed.md). |
| Close the connection over which it asked for its coordinator, which does name it | That is often a bootstrap connection, which the client closes itself within milliseconds. |

**A fix to try.** Where the client id is not the default, take it in place of the address.
