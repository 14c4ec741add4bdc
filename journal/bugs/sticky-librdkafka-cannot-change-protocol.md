# sticky-librdkafka-cannot-change-protocol

**Status:** open, no time. **Kind:** E.

**What is left:** A running group of librdkafka's `cooperative-sticky` members cannot move to `group.protocol=consumer`. As on Kafka, the first restarted member gets GROUP_ID_NOT_FOUND, which is fatal. Stop all members first.

**Met:** in one fault.

**Test:** `sticky-librdkafka-cannot-change-protocol`.

**Found by:** [an independent check of several deciders](../check-of-several-deciders.md).

**How it showed.** In rolling restarts of a group of Java's and librdkafka's members, newer members were refused: "The group's classic members use an assignor that the coordinator cannot stand in for."
The case has only librdkafka's. It holds with `range`, and fails and holds in the same way on Kafka 4.4.

**The cause.** `read_assignment` in `groups/src/embedded.rs` takes any user data in an assignment for that of a custom assignor. We believe that librdkafka, as the leader, copies each member's user data
from its subscription into its assignment, and its sticky assignor keeps the last assignment there. The bytes were not captured.

**A fix,** not built: pass over user data that equals that of the member's own subscription.
