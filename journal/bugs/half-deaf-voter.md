# half-deaf-voter

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** After a blackout, two voters of five each heard only one other. The three sound ones were each told that either or both are gone, and still had no controller.

**The cause.** Every voter must vote then, and no candidate reached all. But only a voter that heard nobody counted as absent, so `shoal gone` had nothing to excuse.

**The fix.** If no voter is in touch with all that anybody hears, the largest majority that is in touch takes for absent whoever misses one of its members. `shoal status` names those, and `shoal gone` excuses them. Until then their votes count as before.
If no majority is in touch, stop the voters that are to be given up.

**What failed.** At first it was enough for a voter to be in touch with all that it heard itself. Over TCP a cut is mutual, so that held for two voters at once, and the case still failed.

**The tests.** The case, and in `going_on.rs` `voters_that_hear_only_some_of_the_others_can_be_excused` and `whatever_links_are_cut_a_majority_that_is_in_touch_can_go_on`, which tries every set of cuts among five.

**The cost.** `auto.gone.after.ms` gives such voters up too.
