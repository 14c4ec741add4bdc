# lone-voter-passes-damage

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A lone broker whose `--join` named a second address started past a flipped bit in its metadata, said Healthy, and deleted records by a retention that it had forgotten was lengthened.

The case held at `a1e97be`, but only because that address never answers the roll call. If a broker without a seat answered there, the voter still went on. Its start had also cut
the log at the damage, so the next start knew of none.

A start that finds damage now writes into the log that it is blank, and syncs that before it cuts anything (`crates/quorum/src/store/recover.rs`). An only voter that is blank never stands.
It follows later voters if there are any, and otherwise waits for `--take-over`. Among several voters a damaged one counts as an empty one does, so two of them no longer elect with two that lag.

`the_only_voter_does_not_pass_over_damage_whoever_answers_and_however_often_it_restarts` and `two_damaged_voters_and_two_that_lag_wait_for_the_fifth` in `crates/quorum/tests/cluster/own_word.rs`
fail with the planted bug `damaged-voter-is-only-old`.

The cost: an only voter whose metadata was wiped also needs the override, even if another broker still has a copy. No format has changed.

An independent check on real processes flipped a bit in the very last decision, which passed for a torn write, with the same loss. An only voter now writes an empty frame after each entry that it applies, at the cost of a second sync
that nobody waits for. `the_only_voter_does_not_take_damage_to_its_last_decision_for_a_torn_write` holds that. It would take a crash within that one sync, and damage too, to miss it.
