# coordinator-has-not-heard-of-a-closing

**Status:** fixed. **Kind:** B.

**Found by:** reading, while [its neighbour](closed-source-commits-a-transactions-offsets.md) was fixed.

**How it showed.** In the case, large packets to a group's coordinator are lost, so its metadata falls behind. The topic was promoted, and the closed source then confirmed a commit. That work would be done twice.

**The cause.** The promotion waited until the partitions' leaders had heard of the closing, and did not ask the coordinators. And a commit was checked when it arrived, though it may then wait for a loading coordinator, a probe or a permit.

**The fix.** The promotion waits until every coordinator has heard (`mirror/src/closing.rs`). The group checks again when it decides.

**The tests.** The case, and `a_commit_that_waits_while_its_topic_is_closed_does_not_count`.

**The cost.** A promotion fails, and promotes nothing, while a coordinator's metadata lags.
