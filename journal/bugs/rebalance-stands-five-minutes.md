# rebalance-stands-five-minutes

**Status:** partly fixed. **Kind:** C.

**Feature:** consuming. **Title:** A classic rebalance can take five minutes if its coordinator loses power.

**What is left:** If its coordinator loses power amid a rebalance, a classic group can stand for five minutes. That is so for Java, for librdkafka before 2.10, and for a later one that has not asked a surviving broker for its coordinator over a connection that is still open. Use the agent, floating addresses or `group.protocol=consumer`.

**Met:** in one fault.

**Test:** `rebalance-stands-five-minutes`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** A member of librdkafka waited in JoinGroup when the coordinator lost power, and read nothing in the 100 s that the case waits. It goes on if only the process dies.

**The cause.** The client times that request by `max.poll.interval.ms`, and sends nothing meanwhile, to any broker. So there is no answer in which it could be told.

| Option | Verdict |
|---|---|
| Answer a long JoinGroup early, with an error that is retried | Not built. The next JoinGroup goes into the same dead socket, with the same time-out. |
| **A survivor hangs up on the connection over which it named that coordinator** | Built, in `api/src/groups/referrals.rs`. Librdkafka then asks for metadata, and leaves a coordinator that is no longer listed. Only a connection that has been silent for 2 s since the fence is closed. |
| A broker does not name itself, so that the client asks another | Not built. A cluster that is well would hang up on every third consumer. |
| Floating addresses | They work already. The member read after 18 s, of which 15 were the killed member's session. |

Librdkafka picks its other broker by chance, and in the case both of its connections go to the coordinator. No survivor can reach that client.
The report also named Debian's kcat, which [stays as long with a dead follower](../../docs/guides/clients.md#reading-in-your-own-rack), and brod, which can subscribe for ever in vain. Neither was tried.

**The tests.** `rebalance-stands-beside-a-survivor`, and `librdkafka_is_hung_up_on_…` in `api/tests/api/nudge.rs`. The older case now makes sure of its client's connections, or it would hold by luck.

**The cost.** When its coordinator is fenced, a consumer may report one more closed connection.

**A stall that was none.** `rebalance-stands-beside-a-survivor` failed in three of eight runs before release 0.5.0, and in four of 16 with the client's debug log. In all four the survivor hung up, and the member left the dead coordinator.
The three that were read further got their partition within 18 s of the fault, and found offset 1 committed. Kcat commits in spite of its setting if the case takes long to pick a consumer, so the only record had been read. The case now writes another once kcat is dead.
The logs also showed that the client's threads race to ask for metadata and for the coordinator. Only the first order was known for a client that can be freed. Now both are.
