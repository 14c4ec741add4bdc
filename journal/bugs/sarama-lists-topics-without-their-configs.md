# sarama-lists-topics-without-their-configs

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `sarama-lists-topics-without-their-configs` Sarama's `ListTopics` shows a topic without its retention, while the controller is cut off.

**The cause.** A broker that knows of no controller answers DescribeConfigs with REQUEST_TIMED_OUT, and Sarama does not look at the code there. Nor does it in `ListPartitionReassignments`.

**The fix.** [Such a client's](kafka-go-lists-some-groups-without-an-error.md) connection is closed instead, for every description that needs the controller.

**The tests.** The case, and `crates/api/tests/api/admin.rs`.

**The cost.** Those clients are not told why.
