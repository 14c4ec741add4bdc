# promote-leaves-out-a-partition-that-is-added-meanwhile

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `promote-leaves-out-a-partition-that-is-added-meanwhile`: M3, M9. While promote waits for the producers to stop, the topic grows, and is written to in its new partition. The control writes to the old one. On 0.3.0 it says: "it is promoted with 30 of 130 records, and verify says: Compared 30 records and 0 commits in 2 partitions of 1 topic. Both sides are equal."
- `promote-passes-over-a-running-group`: M3. A member has yet to make its first commit, and has 90 records left. In the control it has committed. On 0.3.0 it says: "a group has a member with 90 records left, and promote says: Promoted 1 topic. Producers may write here now."
- `promote-leaves-out-a-partition-that-is-added-meanwhile`, 3 of 3. The topic grows while `promote` waits, and no mirror runs. It succeeds with 30 of 130 records, and `verify` says that both sides are equal.
- `promote-passes-over-a-running-group`, 3 of 3. A member has 90 records left, and has yet to make its first commit. `still_reading` looks only at commits. Look at the assignments too.

**The cause.** `promote` listed the partitions once, and judged groups only by their commits.

**The fix.** It plans again in each round, and looks for new partitions before and after it promotes. A member's partition without a commit counts as unread. A group whose commits still move holds it up too. [A slow writer](promote-misses-a-slow-writer.md) has an entry of its own.

**The tests.** The cases.
