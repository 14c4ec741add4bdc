# stop-outlasts-five-seconds-on-a-far-network

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** Round trips take 120 ms. A broker is cut off, and gets SIGTERM. It exits after 6.3 s, where 0.5.0 keeps the 5 s. That breaks P36, and what `deploy/shoal.service` says. The other figures are by reading.

**The cause.** `Lifecycle::terminate` (`node/src/control/lifecycle.rs`) adds `RoundTrip::with_connecting` to its 4 s. That is twenty times the usual round trip, up to 2 s, or else six times.

**The fix.** The limit is 4 s again on every network. The bug was never released.

**The tests.** The case of this name, and `a_broker_that_is_told_to_stop_exits_within_5_s`.

**The cost.** Where a hand-over needs longer, the broker exits without one, and is fenced once its ports refuse.
