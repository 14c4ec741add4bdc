# candidate-helps-its-rival

**Status:** fixed. **Kind:** E.

**Found by:** a script of the simulator, when a change elsewhere dealt it other dice.

**How it showed.** With three starved voters of five left, `starvation::voters_that_answer_in_bursts_elect_a_controller_and_keep_it` saw a new controller lose its office after 444 ms.

**The cause.** A voter that had given its vote began a trial for the next term while that vote was still on its way. The candidate granted the trial, won its own ballot, and was then unseated with its own help.

**The fix.** Unless it is in a hurry, a candidate grants no trial until the time for its ballot is over (`consider_trial` in `quorum/src/consensus/election.rs`). That script failed without the fix.

**The cost.** A candidate that cannot win holds up a rival that needs its vote for the rest of that time, which is up to 3.6 s among starved voters.

**What this does not change.** Such voters can still split a vote. With `RESHUFFLE` from 0 to 23, the script found no controller within 15 s for 10 and 16, as it did before the fix. [That had a cause of its own.](rivals-both-make-way.md)
