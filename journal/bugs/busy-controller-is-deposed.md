# busy-controller-is-deposed

**Status:** fixed. **Kind:** E.

**Found by:** a script of the simulator, run with other seeds.

**How it showed.** `starvation::a_new_controller_is_not_deposed_while_it_works_through_the_loss_of_the_last` failed with about one value of `RESHUFFLE` in ten. A new controller committed a large fence, and was deposed a second later.

**The cause.** A controller sends no word while its voters are slow. If its word lapsed just then, the witnesses took it for an ordinary voter, which they give up after 1 s of silence, where a controller gets 3 s.
Raft still knew it as its leader, and began an election.

**The fix.** A witness gives the longer wait to the last controller that it has known, also while it knows of none (`membership/src/witness`).

**The tests.** `a_controller_whose_word_has_lapsed_still_gets_the_long_wait` in `crates/membership/tests/verdicts.rs` fails with the planted bug `silent-controller-gets-a-voters-wait`.
The script failed with the values 6, 14 and 29 without the fix, and passes with them.

**The cost.** None that we know of. A controller that has died or lost power is given up as quickly as before, and Raft has its own wait for one that hangs.
