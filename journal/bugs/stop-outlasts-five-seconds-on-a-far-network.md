# stop-outlasts-five-seconds-on-a-far-network

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** On a slow network, a broker that cannot hand over takes more than 5 s to stop.

**What is left:** Where round trips take over 60 ms, a broker that reaches no controller exits 5 to 10 s after SIGTERM. Nothing is lost. Give it 15 s before it is killed.

**Met:** in one fault.

**Test:** `stop-outlasts-five-seconds-on-a-far-network`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** Round trips take 120 ms. A broker is cut off, and gets SIGTERM. It exits after 6.3 s, where 0.5.0 keeps the 5 s. That breaks P36, and what `deploy/shoal.service` says. The other figures are by reading.

**The cause.** `Lifecycle::terminate` (`node/src/control/lifecycle.rs`) adds `RoundTrip::with_connecting` to its 4 s. That is twenty times the usual round trip, up to 2 s, or else six times.
