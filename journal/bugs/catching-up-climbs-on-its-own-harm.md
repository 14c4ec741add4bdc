# catching-up-climbs-on-its-own-harm

**Status:** fixed. **Kind:** E.

**The bug,** in 0.5.0. Where links had little to spare, catching up did not stay slow for producers, and their waits grew tenfold.

**Found by:** a script that timed [a rack's return](../returning-rack.md).

**How it showed.** Writes of 80 ms had a p99 of a second during the return, and leaders offered their links twice what those could carry.

**The cause.** On reaching its least rate, the pace forgot the usual wait, and learnt it anew from writes that still waited behind old data. The window had grown far beyond what was in flight, and so held nothing back.

**The fix.** The usual wait is learnt while nothing is sent, and forgotten only after writers have suffered for 3 s. A late answer cuts the window to what is in flight.

**The tests.** `its_own_harm_does_not_pass_for_usual` and `a_late_answer_holds_back_a_flight_that_was_smaller_than_the_window`.

**The cost.** On such links a follower is back up to a fifth later. The p99 was still 575 ms, since neither the first rate nor the least is harmless there.
