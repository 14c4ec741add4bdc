# login-test-is-weaker

**Status:** partly fixed. **Kind:** E.

**What is left:** CI demands a login within 1 s beside a flood from 2,000 addresses only in the simulator, and allows 4 s on real processes. So a slower parser, socket or TLS path could go unnoticed. No test is marked for this.

`hostile::strangers_at_thousands…` first demanded a login within 1 s beside a flood from 2,000 addresses. It failed on a busy machine, was ignored, and came back with 4 s. The scheduler's model still demanded 1 s, but has no parser or passwords.
Counting the second in the data thread's CPU time did not help, since the flood keeps that thread busy while the test waits for a core.

The simulator's `floods::strangers_at_thousands_of_addresses_hold_up_no_login_for_a_second` now tells the same story with the real parser, scheduler and login, and its clock counts the broker's work. It has no kernel, logs in by PLAIN, and makes up the time that parsing takes, so an independent check found it less strict than the first test.
It failed at once, with 3.7 s, so the goal was missed by the system and not only by the machine: each of the flood's connections kept its place among the logins for five requests, however dear.

A request that is larger than any step of a login now counts as several, so such a connection loses its place after one (`node/src/scheduler/connection.rs`). The first login then takes 0.6 s, and later ones about 10 ms.
The test on real processes stays, with its 4 s. With a development build and five times more work than cores, its longest login still took 2.3 s. It was not run on a quiet machine. The change cost nothing. A flood that connects anew for each request is not helped.
