# crawling-leader-once-answered-late

**Status:** open, not reproduced. **Kind:** E.

**Feature:** failover. **Title:** A leader whose disk crawls has once answered after more than 5 s.

**What is left:** On a busy machine, a leader whose every sync took 2.5 s once left a write unanswered for over 5 s. Nothing was lost.

**Met:** in rare faults.

**Found by:** `a_broker_whose_wal_crawls_is_demoted`, in a run of all tests at `5c2a286ea` beside builds and other cases. Eighty more runs, twenty at a time, passed that point.

**The cause** is not traced. The write's two rounds take just over 5 s, so it must be refused in the second. `give_up_if_stuck` does that after 2.5 + 1.9 s, which leaves 0.6 s for delays.
But while a follower's link delivers late, it allows the leader's own disk 2.8 s, and then refuses nothing.

**A fix to try.** Give the leader's own disk one bound, whatever else makes progress, and script a late link beside the crawling disk.
