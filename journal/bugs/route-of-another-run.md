# route-of-another-run

**Status:** not a bug. **Kind:** E.

**Found by:** the survey of `a6a1108`, in the simulator's seeds.

Seeds 7001136, 7002766 and 7017365 of `a6a1108` said that a broker was advertised at an address whose route was another run's. A broker's `add` had outlived its process, and ended after that of the next run.
The address led to the right machine, so the check was wrong. It now demands that the address leads to that machine, and that the admitted run has added it ([fresh-seeds](../fresh-seeds.md#faults-of-the-checks), which also explains 7004584).
The script is `an_add_that_outlives_its_run_may_end_after_that_of_the_next`. Seed 7306663 has the same message, and was not replayed with the new check.
