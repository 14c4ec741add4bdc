# stalled-controller-outlasts-idle-voters

**Status:** fixed. **Kind:** E.

**The bug,** in 0.5.0. A stalled controller held writes for 800 ms, and not 550, if it followed the partitions of too few voters.

**Found by:** a script of the simulator, when another change dealt it new dice.

**How it showed.** Two voters asked for votes after 500 ms, and the other two stayed loyal for 300 ms more.

**The cause.** A voter went only by its own broker's overdue writes.

**The fix.** It also goes by the reports that every broker sends to all voters. It must still have missed the controller's heartbeats itself.

**The test.** `a_stalled_controller_holds_the_writes_that_it_follows_for_600_ms_at_most` took 799 ms without the fix, with one set of dice in six.

**The cost.** None.
