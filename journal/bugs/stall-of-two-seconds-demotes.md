# stall-of-two-seconds-demotes

**Status:** fixed. **Kind:** E.

**The bug,** in 0.5.0. If its links were busy, a broker that stalled for 2 s could be demoted, and all its leaders moved. No record was lost.

**Found by:** an independent check of 0.5.0.

**How it showed.** It showed with 30% of 100 Mbit/s in use, and with 13% of 1 Gbit/s. It broke P26.

**The cause.** The stall itself counted as lasting trouble, and the backlog behind it as a narrow link. Peers excused a fixed second after it, and a backlog at 70% of the rate lasts nearly five.

**The fix.** A stall of 500 ms or more earns a respite of five times its length, in which no broker is demoted for lateness (`controller/src/health/respite.rs`). The controller knows of it from its monitor, or from the broker's own report. Evidence goes on adding up, so a broker that is still slow afterwards is demoted at once. Only the stalled broker's own respite is renewed, and only by stalls of 1.5 s.

We did not clear the evidence, as the check suggested: the backlog alone is enough for a demotion. Nor do we wait until the backlog stops shrinking, since much of it is in the producers, where no broker sees it.

**The test.** The case `stall-of-two-seconds-demotes` fails on 0.5.0. `a_stall_at_seven_tenths_of_the_links_rate_moves_no_leader` fails without the respite.

**The cost.** A broker that turns slow within 15 s of any broker's stall keeps its leaders until the respite ends. It leaves the ISRs that it follows as soon as before. Above about 83% of a link's rate a backlog can outlast the respite.
