# election-waits-twice

**Status:** fixed. **Kind:** E.

**How it showed.** In seed 78094306 of `eaaf552`, a leader got its metadata 30 s late, and both of its followers restarted. The partition had no working leader for over 15 s.

**The cause.** It took 5.5 s to demote the leader. The two followers then waited 5 s for its report, in case both of their disks were old. Just before that wait ended the controller was stopped, and its successor, which knew
nothing of the wait, began it again.

**The fix.** A controller that finds an election open waits only 1 s for a member that was demoted between 5 and 15 s ago, which the metadata shows (`controller/src/recovery.rs`). Every other wait is as it was: for a member that is not demoted,
in an election that begins later in the term, and after a blackout.

**The test.** `stalls::a_new_controller_does_not_wait_all_over_for_the_report_of_a_demoted_leader` was seen to fail without the fix. It also demands the first wait.

**The cost.** The metadata does not say when the election began. If it began just as the controller changed, a member that was demoted some seconds before gets 1 s where it had 5 s. That matters only if
it needs longer to report, and both other copies are on old disks that the metadata does not know to be old. Its records are then set aside, with an alarm, as they are if it is dead.
A report could say for how long it has been repeated, which would be exact, but old and new brokers could then not work together.
