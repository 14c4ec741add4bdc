# stuck-io-thread-goes-unnoticed

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** A stuck I/O thread or decider goes unnoticed.

**What is left:** If an I/O thread or a decider's thread stops, its writers get no answer, while the broker says that it is ready. Restart the broker.

**Met:** in rare faults.

**Test:** `stuck-io-thread-goes-unnoticed`, `stuck-decider-thread-goes-unnoticed`.

**Found by:** an independent check of 0.5.0.

**How it showed.** One thread was stopped by ptrace. Its writers had no answer for 25 s, no leader moved, and `/livez` said 200. It breaks P31, P28, P76, P75, Q2.

**The cause,** by reading. `check_health` is answered by the data thread alone.

**A fix to try.** Pass the check through every thread that stands between a client and its answer.
