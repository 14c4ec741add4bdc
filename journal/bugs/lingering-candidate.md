# lingering-candidate

**Status:** fixed. **Kind:** A.

**Found by:** the voters' model.

**How it showed.** The voters' model found this, and its assumption was narrowed to leave it out ([needless-stops](../needless-stops.md), [model-check](../model-check.md)). It was never seen in a seed or on real processes.
A voter gives a candidate its vote, forgets that, and recovers under the old leader, which decides something. A second voter then forgets too, and gives the candidate its last vote. At no moment were two disks forgetful.
A deposed leader could add up acknowledgements in the same way, and so commit a second history, or end a read.

**The cause.** A majority plus one allows for one forgetful disk, but its answers could come from a time in which several had forgotten in turn.

**The fix needs no clock and no new message.** Unless trusted voters are enough by themselves, only runs count that were all alive at one moment, and only what they have said since.

- For a candidate that moment is the start of its ballot. The trial has made it meet every run that it needs, so this costs no round trip. A run that it meets later counts in the next ballot.
- A leader that meets a new run sends a round of heartbeats at once, the *muster*. For commits and for reads it then counts those who have answered that round or a later one.

**An attempt that failed.** The first form let an answer hold for as long as its run lived. The model broke that in 11 steps: a suspect votes, recovers in the same run, and its vote then meets that of the next to forget.
So the common moment must come before the answers. An earlier rule, that the votes of suspects are dropped after 10 s, rested on the candidate's clock. It stays, and nothing depends on it.

**The tests.** The three in `crates/quorum/tests/cluster/lingering.rs` failed before the fix: a leader forked the log, and a candidate won without a committed decision. They fail with the planted bugs
`late-runs-add-up-for-a-leader` and `late-runs-add-up-for-a-candidate`. The simulator now lets the next disk forget as soon as the last is trusted, whoever lingers.

The model's assumption is now only that no disk forgets while the last is still a suspect. Without `VotesNeedAMuster` it gives the old counter-examples. With both rules:

| Voters | Campaigns | Entries | Disks that forget in turn | States |
|--:|--:|--:|---|--:|
| 5 | 1 | 1 | Two rollbacks | 491,373 |
| 3 | 1 | 2 | A return to an old machine, and a rollback | 13,025,125* |
| 3 | 1 | 1 | Two rollbacks, under two anchors / one | 28,454,304 / 37,991,407* |

\* Only with `--ignored`. **The search of five voters with two entries ran out of 14 GB (and depth first, out of 20 minutes), and the one with two campaigns out of ten minutes,** without having found anything. Without `AcksNeedAMuster` the first finds a
lingering leader's loss in 15 steps, after 4,579,318 states. So that a leader's muster is enough among five voters rests on an unfinished search, the tests and reasoning.

**The cost.** When a voter restarts, a commit that needs a suspect waits for one more round trip.
