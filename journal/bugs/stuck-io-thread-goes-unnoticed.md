# stuck-io-thread-goes-unnoticed

**Status:** fixed. **Kind:** C.

**The bug,** in 0.5.0. If an I/O thread, a decider's thread or a TLS acceptor stopped, its clients got no answer, while the broker said that it was ready.

**Found by:** an independent check of 0.5.0.

**How it showed.** One thread was stopped by ptrace. Its writers had no answer for 25 s, no leader moved, and `/livez` said 200. It broke P31, P28, P76, P75 and Q2.

**The cause.** The data thread answered the health check alone.

**The fix.** Each of those threads gets a share of the answer, and the last to end a turn sends it (`server/src/health_check.rs`). Any of them that sticks is then a stuck data thread: the broker is fenced, its clients are hung up on, and `/livez` fails.

The pools that parse costly requests and check passwords are left out. A stranger can fill their queues, and could then have a broker fenced. The threads for old data serve no client.

**The test.** The cases `stuck-io-thread-goes-unnoticed` and `stuck-decider-thread-goes-unnoticed` fail on 0.5.0, and `a_health_check_is_answered_only_once_every_io_thread_has_taken_a_turn` checks the rule. No test stops a TLS acceptor.

**The cost.** Each such thread wakes twice a second, even if it is idle. The status names the data thread, whichever has stuck.
