# slow-voters-demote-nobody

**Status:** partly fixed. **Kind:** C.

**What is left:** Unless most voters keep up themselves, nobody is demoted or fenced. A dead leader may still be replaced on its followers' word, but writes wait for one that is only useless. Give the voters CPU and disks of their own. `open_bugs::slow_voters_demote_nobody` is expected to fail.

A witness whose own turns are late distrusts its evidence, since it would otherwise fence the living ([starved-voters](starved-voters.md#voters-whose-every-turn-is-late)). A dead leader can now be replaced on [its followers' word](lost-leaders.md), but the test demands that for only one seed ([why](replaced-tests.md#the-followers-word-and-the-long-wait-for-one-machine)).
