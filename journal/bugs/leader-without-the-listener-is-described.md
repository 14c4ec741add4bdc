# leader-without-the-listener-is-described

**Status:** open, no time. **Kind:** B.

**What is left:** DescribeTopicPartitions names a leader that lacks the client's listener.

**Met:** in rare faults.

**Test:** `leader-without-the-listener-is-described`.

**Found by:** an independent check of 0.3.0.

- `leader-without-the-listener-is-described`: The leader of t lacks a listener that the others have. A client of that listener asks Metadata and DescribeTopicPartitions. On 0.3.0 it says: "broker 3 is told as the leader, though these clients are never told of it"

**Cause, and a fix to try:** `describe` in `describe_topic_partitions.rs` uses `is_live`. Use `serves`.

No fix has been tried.
