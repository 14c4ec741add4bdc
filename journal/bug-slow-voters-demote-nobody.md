# slow-voters-demote-nobody

**Status:** open, no time. **Kind:** C.

**What is left:** Unless most voters keep up themselves, nobody is demoted or fenced, and writes wait. Give the voters CPU and disks of their own. `open_bugs::slow_voters_demote_nobody` is expected to fail.

A witness whose own turns are late distrusts its evidence, since it would otherwise fence the living ([starved-voters](starved-voters.md#voters-whose-every-turn-is-late)). No fix was tried in this round.
