# rebalance-stands-five-minutes

**Status:** open, no time. **Kind:** C.

**What is left:** If its coordinator loses power amid a rebalance, a classic group can stand for five minutes.

**Met:** in one fault.

**Test:** `rebalance-stands-five-minutes`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** A coordinator loses power in a rebalance, and a classic group stands for five minutes. Debian's kcat stays as long with a dead follower. brod can subscribe for ever in vain. P56, P59, P109.

**A fix to try:** These are the clients' own. For the first, answer a long JoinGroup early with an error that is retried, which narrows it.

**How it showed.** A member of librdkafka waited in JoinGroup when the coordinator lost power, and read nothing in the 100 s that the case waits. It goes on if only the process dies.
