# one-cut-link-stops-dead-letters

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** No letter came in 60 s, while both topics took writes and the status was Healthy. It breaks S4.

**The cause.** `Tenure::write_letters` always uses `Post::direct`.

**The fix.** Letters that go unanswered for 5 s take the other way, through a third broker or back to the direct one, and keep the way that works. The questions for a lag take a detour after 250 ms.

**The tests.** On real processes, `one-cut-link-stops-dead-letters`. The scripts `letters_pass_any_one_cut_link_of_their_leader` and `the_lag_is_known_across_a_cut_link` failed without the fix.

**The cost.** Letters stand for 5 s once, when the link is cut.
