# lag-leaves-out-an-added-partition

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** A topic got a second partition with 50 jobs. The command and the metrics told a lag of 0, with no unmeasured partition. It breaks Q20, Q62.

**The cause.** `Group::find_uncommitted` looks only at what members are assigned, and `Tenures::progress` only at what was opened.

**The fix.** The coordinator counts an added partition from its start, as a member would read it. Any other partition without a position, in a topic that a group of either kind has one in, is unmeasured unless it is empty.

**The tests.** On real processes, `lag-leaves-out-an-added-partition`. The script `the_lag_counts_a_partition_that_was_added_since_the_members_left` and the case failed without the fix.

**The cost.** A consumer group that reads only some partitions of a topic on purpose now has unmeasured ones, and no lag of 0.
