# dead-member-outlives-moves

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, in the simulator's seeds.

Heartbeats are not written down, so each new coordinator gave every member a whole session, and a dead one kept its partitions for as long
as the coordinator kept moving.

Now each sixteenth of such a renewed session that passes in silence is written down (but no step is under a second), and later coordinators wait only for the rest
(`groups/src/silence.rs`). The record is erased before the member is next answered. So nobody is expelled before it has been silent for a
whole session, and no date is needed. A dead member goes after less than two sessions of its coordinators' time, and one more step for each move.

The first move still renews the whole session, as in Kafka, since a member that spoke just before it cannot be told from one that did not. And coordinators that each last under one step, 2.8 s by
default, count nothing. That is about the time between two heartbeats, so they cannot tell the live from the dead either.

A first attempt wrote down any half session of silence, and broke the tested rule that a single move renews every session. A second wrote down only the half of a renewed session, and left
coordinators that lasted under 22 s.

`groups::consumer::a_dead_member_is_expelled_though_no_coordinator_lasts_for_a_whole_session`, `…for_half_a_session` and
`coordinators_of_four_seconds_each_expel_the_dead_within_two_sessions_and_spare_the_living` show it, and failed without the fix. The seeds that first showed it belong to another commit, and were not run again.

**Cost.** After a move, a live member that takes over a step to find its coordinator costs a few small records. One of the earlier form is read as a silence of 1 ms.
