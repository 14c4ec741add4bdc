# election-waits-twice

**Status:** fixed. **Kind:** E.

**How it showed.** In seed 78094306 of `eaaf552`, a leader got its metadata 30 s late, and both of its followers restarted. The partition had no working leader for over 15 s.

**The cause.** It took 5.5 s to demote the leader. The two followers then waited 5 s for its report, in case both of their disks were old. Just before that wait ended the controller was stopped, and its successor, which knew
nothing of the wait, began it again.

**The fix.** A controller that finds an election open waits only 1 s for a demoted member, if the metadata shows that no replica's broker has changed its state for 5 s (`controller/src/recovery.rs`). The member has then had its 5 s to hear of the election.
Every other wait is as it was: for a member that is not demoted, in an election that begins later in the term, and after a blackout.

**The test.** `stalls::a_new_controller_does_not_wait_all_over_for_the_report_of_a_demoted_leader` was seen to fail without the fix. It also demands the first wait.

**What an independent check found.** The first form went by the age of the demotion alone. Two replicas that came back from snapshots just as the controller changed would then have waited 1 s where nobody had waited before. A restart now begins the wait anew, and
`stalls::but_it_waits_in_full_if_a_replica_has_only_just_restarted` fails with that first form.

**The cost.** Those 5 s may include a time without a controller, so a demoted member that needs over a second to reach the new one is not heard. That matters only if both other copies are on old disks that the metadata does not know to be old.
Its records are then set aside, with an alarm, as they are if it is dead.
