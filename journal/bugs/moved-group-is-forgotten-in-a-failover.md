# moved-group-is-forgotten-in-a-failover

**Status:** fixed. **Kind:** A.

**Found by:** reasoning, while [its sibling](moved-group-outruns-its-output.md) was fixed.

**How it showed.** The coordinator restarted between the group's joining and its first commit. After the forced promotion the group went on at 101, with none of its 100 invoices there. Without the restart it is taken back to 0.

**The cause.** The coordinator kept only in memory whether it had given a consumer the newest commit or the safe one.

**The fix.** It stores that in the commit's record, and answers once that is replicated.

**The tests.** The case, and `another_coordinator_knows_that_a_group_has_moved_ahead_of_its_safe_commit`.

**The cost.** One more byte in each commit's record, which is set only from cluster version 11 on. The first reader of a copied commit that is not yet safe waits for a write.
