# sticky-librdkafka-cannot-change-protocol

**Status:** fixed. **Kind:** E.

**The bug.** A running group of librdkafka's `cooperative-sticky` members could not move to `group.protocol=consumer`. As on Kafka 4.4, the first restarted member got GROUP_ID_NOT_FOUND, which is fatal.

**Found by:** [an independent check of several deciders](../check-of-several-deciders.md).

**How it showed.** In rolling restarts of a group of Java's and librdkafka's members, newer members were refused: "The group's classic members use an assignor that the coordinator cannot stand in for."
Our own test had run librdkafka only with its default, `range`.

**The cause.** `read_assignment` in `groups/src/embedded.rs` took any user data in an assignment for that of a custom assignor. librdkafka, as the leader, copies each member's user data
from its subscription into its assignment, and its sticky assignor keeps the last assignment there.

**The fix.** Data that equals that of the member's own subscription is passed over. The case of this name failed before, and holds.
