# lingering-candidate

**Status:** partly fixed. **Kind:** A.

**What is left:** If two voters' disks go back one after the other, while a candidate or a leader that they have left behind still counts their answers, metadata decisions can be lost. A candidate does so for 10 s by its own clock, which stands still in some frozen machines. Restore one disk at a time, with every voter running. The model's `a_lingering_candidate_adds_up_a_late_return_and_a_rollback` and `a_lingering_rival_adds_up_two_rollbacks` keep the counter-examples.

The voters' model found this, and its assumption was narrowed to leave it out ([needless-stops](needless-stops.md), [model-check](model-check.md)). It has never been seen in a seed or on real processes.

A voter gives a candidate its vote, forgets that, and recovers under the old leader, which decides something. A second voter then forgets too, and gives the candidate its last vote. At no moment were two disks forgetful.

A candidate that had been paused closed its ballot on votes of any age. Now the votes of suspects are dropped once the term is 10 s old. `forgetting::a_candidate_that_was_paused_does_not_win_on_the_old_votes_of_suspects` failed without that.
It shows the late win, and not the loss. No ballot lasts that long otherwise, so it costs nothing.

A fix that needs no clock would ask every voter again, once a suspect's answer has made up the count. That is a further round trip for such elections and commits, and a change to the protocol. It was not built.
