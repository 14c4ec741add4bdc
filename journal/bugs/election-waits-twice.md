# election-waits-twice

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's fresh seeds.

**How it showed.** In seed 78094306 of `eaaf552`, a leader got its metadata 30 s late, and both of its followers restarted. The partition had no working leader for over 15 s.

**The cause.** It took 5.5 s to demote the leader. The two followers then waited 5 s for its report, in case both of their disks were old. Just before that wait ended the controller was stopped, and its successor, which knew
nothing of the wait, began it again.

**Two attempts were undone.** In the first, a controller that found an election open waited only 1 s for a member that had been demoted for 5 s. The script passed. But an independent check saw that two replicas which came back from snapshots just as the
controller changed would then wait 1 s where nobody had waited before. `stalls::but_it_waits_in_full_if_a_replica_has_only_just_restarted` shows that.

The second also demanded that no replica's broker had changed its state for 5 s, and both scripts passed. But those 5 s may have had no controller, so a demoted member that needs over a second to reach the new one would not be heard, and two
old disks would outvote it. That is a rare loss of records in exchange for a rare wait, so we took it out.

**The fix.** The replicas remember for how long a controller has listened, since they outlast it. Each asks for an echo with every report, and counts the 300 ms until the next report only if that echo came
(`replication/src/hearing.rs`). So time without a controller does not count, and a restart begins the count anew. Once the count has reached 2.5 s, the report says so. A controller waits 2.5 s in place of 5 s only if the
first report that it had from every reporting replica said so. Controllers have then listened for 5 s in all, and the last of them for 2.5 s on end.

**The tests.** `stalls::a_new_controller_does_not_wait_all_over_for_the_report_of_a_demoted_leader` was expected to fail, and now passes unchanged. `but_it_waits_in_full_if_a_replica_has_only_just_restarted` and
`and_time_without_a_controller_does_not_count_as_waiting` hold the fix to the objections above. Seed 98009818 of `d6bdc8e` passes with it.

**The cost.** A report has one more field, and a broker with a leaderless partition asks for about nine echoes. The 5 s may now be in two pieces, so a member that needs over 2.5 s to find the new controller goes unheard, where it
had 5 s. Each further change of controller within one election can still add 2.5 s.
