# demoted-leader-comes-back

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's fresh seeds.

**How it showed.** In seed 78017661 of `eaaf552`, a leader that received no metadata was demoted, and made way for its two restarted followers. An operator reassigned the partition 10 ms later, and the demoted broker led again,
for as long as its fault lasted. We first took that for [demoted-leader-keeps-it](demoted-leader-keeps-it.md).

**The cause.** It was still the only trusted replica. Only a change in a broker's state applied the rule that it makes way, and every other decision that settles a partition elected it again.

**The fix.** The rule is now part of the choice of a successor (`controller/src/leadership.rs`), so it holds for every decision. The demoted broker still wins the election among the reports if the others cannot do without it.

**The test.** `stalls::a_reassignment_does_not_bring_back_a_demoted_leader_that_has_made_way` was seen to fail without the fix.

**The cost.** None.
