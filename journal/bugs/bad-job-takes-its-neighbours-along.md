# bad-job-takes-its-neighbours-along

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** One job that made a worker panic took 289 of 299 good jobs with it. Five clean restarts cost 200 of 300. Kafka loses none. It breaks Q16, Q18.

**The cause.** `Window::offer` lets a last delivery go alone only after a lapsed lock, and not after a release.

**The fix.** Every last delivery goes alone, and `Window` gives up only a record whose delivery began as a last one. The two deliveries before it go with at most 15 and 3 others.
A session that holds a last delivery gets nothing else from that leader, or franz-go would fetch the next one ahead and release it too. See [the decision](../last-deliveries.md).

**The tests.** On real processes, `bad-job-takes-its-neighbours-along`, `clean-restarts-give-up-jobs`. The scripts `no_job_is_given_up_for_a_bad_neighbour_or_for_clean_restarts` and `a_limit_that_changes_under_a_delivery_gives_up_nothing_early` failed without the fix. The simulator now refuses any last delivery that has company.

**The cost.** Records that have failed twice come 16, 4 and 1 to a response, so a queue in which everything fails drains slowly.
