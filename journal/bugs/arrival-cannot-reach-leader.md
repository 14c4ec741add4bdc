# arrival-cannot-reach-leader

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, by reading.

**How it showed.** A move whose new broker was cut from the partition's leader, but from nobody else, waited for as long as the cut lasted. This was seen by reading, and a script confirmed it.

**The cause.** A move was called off only if its new copy's broker was lost, draining or short of room. The controller did not know that a copy made no progress.

**The fix.** An arriving copy now reports a lost leader, as an in-sync follower does. Once it has said so for 60 s, the move is called off with an event that says why. For ten minutes that broker is then the last choice for a rebuild
of that partition, and balancing does not choose it. If a rebuild has no other broker to go to, it is begun and called off once a minute until the cut is mended.

**The tests.** `moves::a_move_whose_arrival_cannot_reach_the_leader_ends` and `a_rebuild_whose_arrival_cannot_reach_the_leader_goes_to_another_broker`, both of which we saw fail without the fix.
`a_move_outlasts_a_cut_of_under_a_minute` guards the other side.

**The cost.** A reassignment that an operator asked for must be asked for again after such a cut, and what it had copied is copied anew. A new controller or a new leader begins the minute afresh.
