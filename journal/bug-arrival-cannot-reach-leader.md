# arrival-cannot-reach-leader

**Status:** open, no time. **Kind:** C.

**What is left:** A move whose new broker is cut from the partition's leader, but from nobody else, waits for as long as the cut lasts. Writes go on. Mend the cut, or reassign the partition. `moves::a_move_whose_arrival_cannot_reach_the_leader_ends` is expected to fail.

This was seen by reading, and the script confirms it. A move is called off only if its new copy's broker is lost, draining or short of room. The controller does not know that a copy makes no progress.
