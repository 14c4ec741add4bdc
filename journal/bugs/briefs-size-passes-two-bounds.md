# briefs-size-passes-two-bounds

**Status:** fixed. **Kind:** E.

**Found by:** [working out the default bounds](../default-bounds.md), and then trying them.

**How it showed.** Of 4,000 members of a share group, 3,000 got GROUP_MAX_SIZE_REACHED. A transaction on 40,000 partitions got POLICY_VIOLATION.

**The fix.** A share group may have 5,000 members, as any other, and a transaction 50,000 partitions. The bounds on memory and on subscriptions are as they were.

**The tests.** The cases `share-group-takes-the-briefs-members` and `one-transaction-takes-all-of-the-briefs-partitions`, and `a_group_takes_5000_members_and_a_partition_lends_no_more_locks_than_its_limit`.
