# rivals-both-make-way

**Status:** fixed. **Kind:** E.

**Found by:** a script of the simulator, with other dice.

**How it showed.** With three starved voters of five left, `starvation::voters_that_answer_in_bursts_elect_a_controller_and_keep_it` found no controller within 15 s for `RESHUFFLE` 10 and 16.

**The cause.** Of two voters whose trials cross, the worse makes way for the better. But a voter counted itself as better only while it was willing to stand, and a starved one may cease to be just after it has asked for votes.
Each then made way for the other, for about 3 s. A voter makes way only once in a term, so in the next round all stood together and split the vote.

**The fix.** Unless it is in a hurry, a voter whose own trial is under way does not make way for a worse rival (`consider_trial` in `quorum/src/consensus/election.rs`). It still grants that rival's trial.

**The test.** `failover::two_voters_whose_trials_cross_do_not_both_make_way`, among the quorum's tests, was seen to fail without the fix. In a story like the script's, 3 of 160 seeds took over 15 s before, and none of 600 afterwards.
The median fell from 7.1 to 6.1 s. The script itself now passes with `RESHUFFLE` from 0 to 23.

**The cost.** A voter that steps aside just after it has asked is a little likelier to win, and must then hand the office on.

**What this does not change.** Such voters can take longer to answer than the 2.4 to 3.6 s that a ballot gets, and the candidate then gives up a ballot that it would have won. The slowest of the 600 did so twice, and took 14.1 s.
