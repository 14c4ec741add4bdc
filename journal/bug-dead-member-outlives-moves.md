# dead-member-outlives-moves

**Status:** partly fixed. **Kind:** C.

**What is left:** A dead member still outlives coordinators that each last under half a session (22 s by default), and the first move still renews its whole session. Nothing is lost, but its partitions go unread meanwhile. An operator can remove it. `groups::consumer::a_dead_member_is_expelled_though_no_coordinator_lasts_for_half_a_session` shows it, and is expected to fail.

Heartbeats are not written down, so each new coordinator gave every member a whole session, and a dead one kept its partitions for as long
as the coordinator kept moving.

Once half of such a renewed session has passed in silence, that is now written down, and later coordinators wait only for the other half
(`groups/src/silence.rs`). The record is erased before the member is next answered. So nobody is expelled before it has been silent for a
whole session, and no date is needed. A first attempt wrote down any half session of silence. It broke the tested rule that a single move
renews every session.

`groups::consumer::a_dead_member_is_expelled_though_no_coordinator_lasts_for_a_whole_session` shows it, and failed without the fix. The
groups' log has a new kind of key. The seeds that first showed it belong to another commit, and were not run again.
