# restarted-broker-is-never-linked

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** With round trips over 333 ms, a restarted broker never catches up.

**What is left:** If round trips between brokers take over 333 ms, or 200 ms with TLS, a restarted broker never catches up.

**Met:** in one fault.

**Test:** `restarted-broker-is-never-linked`, `restarted-broker-with-tls-is-never-linked`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The broker registered and stayed "catching up", while the status said that there was nothing to do. It breaks P115, P91, P71.

**The cause,** by reading. `LINK_WITHIN` allows 1 s for a connect and its whole handshake, which take three round trips, or five with TLS.

**A fix to try.** Time each step of a handshake by the measured round trip.
