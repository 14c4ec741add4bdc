# idle-librdkafka-undoes-a-later-commit

**Status:** fixed. **Kind:** B.

**Found by:** reading, while [timed-out-commit-of-librdkafka-undoes-a-later-one](timed-out-commit-of-librdkafka-undoes-a-later-one.md) was fixed.

A broker watches a connection for ten minutes, and 256 of them at most, since each costs a packet a second.

**The fix.** Any other connection of librdkafka that is an admin client's, or may yet be, is left to the kernel. That probes it each second, and breaks it when two probes in a row go unanswered. What was stuck then meets a closed socket.

**The tests.** The case of this name, and `a_connection_of_librdkafka_that_is_not_watched_breaks_in_an_outage_until_it_produces`.

**The cost.** Each such connection takes a packet a second each way for as long as it is idle, and must be made anew after an outage of 3 s. A shorter outage goes unnoticed, as one of under 1.75 s does where the broker watches.

**What failed.** With probes alone the case failed in two runs of six. The outage had begun before the last answer was acknowledged, and the kernel then sends no probes. That wait is now limited to 3 s too.

**What lost,** on reading. To take every unwatched silence for an outage would fail an idle client's next reset of offsets in a cluster that is well.
