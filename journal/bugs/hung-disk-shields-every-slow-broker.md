# hung-disk-shields-every-slow-broker

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** One disk of six hangs, and its broker is demoted. Twenty seconds later each sync of another broker takes 300 ms. That one still leads after 45 s, and its writes take 1.1 s each.
It is demoted if the first broker was killed instead, and on 0.5.0. The page on broker states promises a demotion after about 2.5 s, and the changelog one that is at most 15 s later after a stall.

**The cause.** `Health::hear_of_stall` (`controller/src/health/mod.rs`) gives the whole cluster a respite for any live broker's stall. A hung job is reported again and again with the same beginning, so `Respite::hear` takes it for the same stall, and moves the respite's end each time.
But a broker that has been demoted is owed no backlog, and it has not woken.

**The fix.** Towards other brokers a stall counts for 3 s at most, after which its own broker is demoted or fenced. So their respite ends within 18 s of its beginning. The bug was never released.

**The tests.** The case of this name, and `a_job_that_hangs_for_good_earns_the_other_brokers_18_s`.
