# timed-out-commit-of-librdkafka-undoes-a-later-one

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** A commit that has timed out can undo a later one.

**What is left:** A change of offsets that has timed out in librdkafka's admin client, whose socket stays open, can undo a later commit if it was the first admin request on its connection, or passed a proxy. Close that client after a time-out.

**Met:** in one fault.

**Test:** `first-timed-out-commit-undoes-a-later-one`.

**On Kafka:** In `first-timed-out-commit-undoes-a-later-one` 10 becomes 90 there too. `timed-out-commit-of-a-closed-client-undoes-nothing` shows the remedy on Shoal. On Kafka even that does not help.

**Two histories:** A commit was sent before another's and has timed out, but its socket is open. Or it was sent after the other, and its client waits. The broker gets the same request, over a socket that acknowledges.

**Found by:** an independent check of 0.3.0.

**How it showed.** A client's packets are lost for some seconds, so its change of an offset to 90 times out. Another client's commit of 10 is then confirmed, and the offset ends at 90.

**The cause.** The probe takes an open socket for a client that waits.

**The fix.** The broker [watches whether an admin client is within reach](../late-requests.md#outages). If it was not, and the offset changed in that silence, the broker hangs up on the commit.

**What failed.** An answer on which a client that waits asks again would tell the two apart. A proxy answered librdkafka 2.16's admin client with each error code from 1 to 127, with -1, and with a closed connection. It asked again on none.
Refusing every overtaken commit [was worse than the bug](abandoned-commit.md).

**The tests.** The case of this name. `stock-admins-take-turns` and `reset-refused-in-a-well-cluster` go on holding.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Watch every connection that has neither produced nor fetched, and not only after its first admin request.
