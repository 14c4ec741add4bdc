# election-waits-twice

**Status:** open, tried. **Kind:** E.

**What is left:** If a leader is demoted, both of its followers have restarted, and the controller changes during their election, the partition can wait some seconds more than 15 for a leader. Nothing is lost, and the wait ends by itself. `stalls::a_new_controller_does_not_wait_all_over_for_the_report_of_a_demoted_leader` is expected to fail.

**Found by:** the simulator's fresh seeds.

**How it showed.** In seed 78094306 of `eaaf552`, a leader got its metadata 30 s late, and both of its followers restarted. The partition had no working leader for over 15 s.

**The cause.** It took 5.5 s to demote the leader. The two followers then waited 5 s for its report, in case both of their disks were old. Just before that wait ended the controller was stopped, and its successor, which knew
nothing of the wait, began it again.

**Two attempts were undone.** In the first, a controller that found an election open waited only 1 s for a member that had been demoted for 5 s. The script passed. But an independent check saw that two replicas which came back from snapshots just as the
controller changed would then wait 1 s where nobody had waited before. `stalls::but_it_waits_in_full_if_a_replica_has_only_just_restarted` shows that.

The second also demanded that no replica's broker had changed its state for 5 s, and both scripts passed. But those 5 s may have had no controller, so a demoted member that needs over a second to reach the new one would not be heard, and two
old disks would outvote it. That is a rare loss of records in exchange for a rare wait, so we took it out. An exact fix would put on record for how long a controller has listened, which changes the metadata's format.
