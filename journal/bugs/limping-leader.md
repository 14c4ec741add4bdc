# limping-leader

**Status:** fixed. **Kind:** E.

**Found by:** a new check of the simulator, in an old script.

**How it showed.** The simulator's [new check of cuts](../lost-leaders.md#tests) failed an old script. Large packets from both followers to a leader were lost, and every write waited about 3 s, for as long as the cut lasted.

**The cause.** The followers sent the leader large batches of other partitions, so each link hung, and was made anew every 3 s. Each new link let one write through, so the leader was never stuck for long enough to resign.
The followers heard it well, and had nothing to report.

**The fix.** A leader also resigns if every follower that a write waits for is behind a link that has failed again and again for 4 s.

**The test.** `lost_leaders::a_leader_whose_links_hang_again_and_again_resigns`. We saw it fail without the fix. This has run only in the simulator.

**The cost.** This is a new reason to move leaders. It needs links that have ended, so a stall does not bring it about.
