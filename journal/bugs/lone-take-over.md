# lone-take-over

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A lone broker with damaged metadata asked for `--take-over`, and then ignored it. It elected itself at once, saw a controller at 3 s, and so neither leapt nor raised an alarm.
A producer id was given out twice, and 100 acknowledged records were never stored.

[A damaged only voter no longer stands](lone-voter-passes-damage.md), so the take-over is its only way on. `the_only_voter_that_is_told_to_pass_over_damage_takes_over` in
`crates/quorum/tests/cluster/own_word.rs` fails with the planted bug `damaged-voter-is-only-old`. Such a start takes 3 to 4 s.
