# promotion-overlooks-a-first-commit-at-kafka

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** An open transaction at Kafka had a group's first offset of a partition. The promotion ended with 0, the transaction committed, and the copy had no commit.

**The cause.** The promotion asked for all of a group's offsets. Kafka then tells only of partitions that have a commit already.

**The fix.** It names the partitions, unless the source has shown itself to be a Shoal.

**The tests.** The case.

**The cost.** At Kafka each group is asked about every partition that is being promoted.
