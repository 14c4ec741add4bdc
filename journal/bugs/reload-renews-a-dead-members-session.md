# reload-renews-a-dead-members-session

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seed 1114, before `9fcc106c`. That commit gave the seeds up to 12 s more, which is undone.

**How it showed.** A slow coordinator loaded its log again 44 s into the sessions of dead members. They kept their partitions for two sessions and the time of the loads, which is over the seeds' 90 s.

**The cause.** A coordinator drops all that it has in memory when a write or a confirmation fails. It so forgot who had long been silent, although it still led in the same epoch, and no other broker could have heard them.

**The fix.** It keeps the names of the members that had been silent for over half a session when it last gave an answer. After the load those get half a session, and all others a whole one (`groups/src/silence.rs`).
Neither the time after that last answer nor the load counts. So nobody is expelled before a whole session of silence, or sooner than without the load. A new epoch forgets the names, so a move still [renews every session](dead-member-outlives-moves.md).

**The tests.** `a_coordinator_that_loads_again_gives_a_long_silent_member_just_half_a_session` failed without the fix, and `but_a_whole_one_to_a_member_that_was_silent_only_while_nobody_was_answered` guards the living.
Seed 1114 has had another story since, and passed before this fix too. That its load was within one epoch is inferred from its account.

**The cost.** A live member whose heartbeats are over half a session apart has half a session, and not a whole one, to come back after such a load.

**A second load.** An independent check paused both followers of a coordinator for 14 s. Four of six groups then waited 46 to 48 s, and the others 24 or 25.
If only a confirmation has failed, the shard resumes amid the outage, and uses up the names. When it failed again it had answered nobody since, so it passed none on. It now also passes on what already counts as passed (`Group::long_silent_by`).
The tests are `second-load-renews-a-dead-members-session` and `and_no_more_if_it_loads_twice_in_one_outage`. The latter passed without the fix at first: with the usual session, the silence was written down between the two loads.

**Not done.** Writing the silence down would cover moves too, but breaks the rule that a move renews every session. So a move in the last moment of a dead member's session can still take a seed past 90 s.
