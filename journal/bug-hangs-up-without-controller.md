# hangs-up-without-controller

**Status:** open, no time. **Kind:** E.

**What is left:** A restarted broker that has found no controller yet closes the connection on a write or a read, where a retriable error is promised. Nothing is lost, and clients retry. The case `hangs-up-without-controller` is expected to fail.

An independent check found this with the audit's new check of refusals. A broker that has not registered has no metadata that it may answer from, so it closes the connection (`api/src/lib.rs`), which makes clients ask another broker.
The brief promises a retriable Kafka error. No fix was tried in this round: Produce, Fetch and ListOffsets could be answered with NOT_LEADER_OR_FOLLOWER.
