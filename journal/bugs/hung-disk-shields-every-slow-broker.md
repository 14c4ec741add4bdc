# hung-disk-shields-every-slow-broker

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** While one broker's disk hangs, no other broker is demoted for slowness.

**What is left:** For as long as a broker runs with a hung write-ahead log, every other broker that turns slow keeps its leaderships, and its writers wait. Nothing is lost. Stop the broker whose disk hangs.

**Met:** in rare faults.

**Test:** `hung-disk-shields-every-slow-broker`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** One disk of six hangs, and its broker is demoted. Twenty seconds later each sync of another broker takes 300 ms. That one still leads after 45 s, and its writes take 1.1 s each.
It is demoted if the first broker was killed instead, and on 0.5.0. The page on broker states promises a demotion after about 2.5 s, and the changelog one that is at most 15 s later after a stall.

**The cause.** `Health::hear_of_stall` (`controller/src/health/mod.rs`) gives the whole cluster a respite for any live broker's stall. A hung job is reported again and again with the same beginning, so `Respite::hear` takes it for the same stall, and moves the respite's end each time.
But a broker that has been demoted is owed no backlog, and it has not woken.

**A fix to try.** Let a stall earn the cluster no more respite once its broker is demoted, or bound each respite as a whole.
