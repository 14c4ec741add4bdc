# timed-out-commit-of-librdkafka-undoes-a-later-one

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** A client's packets are lost for some seconds, so its change of an offset to 90 times out. Another client's commit of 10 is then confirmed, and the offset ends at 90.

**The cause.** The probe takes an open socket for a client that waits.

**The fix.** The broker [watches whether an admin client is within reach](../late-requests.md#outages). If it was not, and the offset changed in that silence, the broker hangs up on the commit.

**What failed.** An answer on which a client that waits asks again would tell the two apart. A proxy answered librdkafka 2.16's admin client with each error code from 1 to 127, with -1, and with a closed connection. It asked again on none.
Refusing every overtaken commit [was worse than the bug](abandoned-commit.md).

**The tests.** The case of this name. `stock-admins-take-turns` and `reset-refused-in-a-well-cluster` go on holding.

**The first request.** 0.5.0 watched a connection only after its first admin request, and called the rest a limit. An independent check found that no attempt showed that. A connection of librdkafka is now watched from its greeting, until it produces, fetches or joins a group. `first-timed-out-commit-undoes-a-later-one` failed before, and fails on Kafka.

**The cost.** Each idle connection of librdkafka takes a packet a second each way for its first ten minutes, and at most 256 at a broker do.

**What it does not cover.** [A commit that a proxy holds](abandoned-commit.md), and [a connection that has long been idle](idle-librdkafka-undoes-a-later-commit.md).
