# crawling-leader-once-answered-late

**Status:** fixed. **Kind:** E.

**Found by:** `a_broker_whose_wal_crawls_is_demoted`, in a run of all tests at `5c2a286ea`, with 8% of the cores idle. Eighty more runs passed that point.

**How it showed.** A leader whose every sync took 2.5 s left a write unanswered for over 5 s. Nothing was lost.

**The cause.** A write has two rounds. The end of the first counted as progress, so the write had to be refused in the second, once the leader's own disk owed a sync for 1.9 s.
That was timed by the stopwatch for followers, which starts again whenever the data thread is 100 ms late. One such hiccup in the second round left no time for a refusal.
We infer that this is what the one run met: a script with such a hiccup fails in the same way.

**The fix.** A leader remembers for 2.8 s that its own disk owed a sync for longer than a stall explains (2.25 s), by the plain clock. Nothing counts as progress meanwhile, so the write is refused after 2.8 s.

**A wrong guess.** We first blamed the longer allowance beside a link that delivers late. The same rule now bounds that too.

**The test.** `write_stalls::so_does_one_that_also_has_a_hiccup` tries eight moments, and failed without the fix.

**The cost.** After a pause of more than 2.25 s, a leader refuses the writes that have waited for 2.8 s, even if it could soon have committed them. That error is retriable.
