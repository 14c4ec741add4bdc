# login-test-is-weaker

**Status:** fixed. **Kind:** E.

**Found by:** a run of the tests.

`hostile::strangers_at_thousands…` first demanded a login within 1 s beside a flood from 2,000 addresses. It failed on a busy machine, was ignored, and came back with 4 s. The scheduler's model still demanded 1 s, but has no parser or passwords.
Counting the second in the data thread's CPU time did not help, since the flood keeps that thread busy while the test waits for a core.

The simulator's `floods::strangers_at_thousands_of_addresses_hold_up_no_login_for_a_second` now tells the same story with the real parser, scheduler and login, and its clock counts the broker's work. It has no kernel, logs in by PLAIN, and makes up the time that parsing takes, so an independent check found it less strict than the first test.
It failed at once, with 3.7 s, so the goal was missed by the system and not only by the machine: each of the flood's connections kept its place among the logins for five requests, however dear.

A request that is larger than any step of a login now counts as several, so such a connection loses its place after one (`node/src/scheduler/connection.rs`). The first login then takes 0.6 s, and later ones about 10 ms.
The change cost nothing. A flood that connects anew for each request is not helped.

The test on real processes now demands the second again, beside its 4 s of the clock. It counts the data thread's CPU time only between two moments at which the login is known to lack its answer, so the test's own wait for a core
adds nothing. It leaves out the flood's first second of work, as the first test began after a second of the clock. On a quiet machine the flood keeps that thread busy, and the two measures are the same.

With 1.2 ms planted in the parsing of each of the flood's requests, it failed in both of two runs, which the 4 s let pass. The flood's first round, which is all that a login can wait for, took up to 0.9 s of work on a machine with three times more work
than cores. So a core would have to be over twice as slow as that to fail it. An independent check ran it three times on a busy machine, saw 20 ms of work each time, and judged it stricter than the 4 s alone. A broker that slept while a login waited would be caught only by the 4 s, and by the simulator.
