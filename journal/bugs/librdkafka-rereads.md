# librdkafka-rereads

**Status:** client's fault. **Kind:** B.

**Feature:** consuming.

**What is left:** Two races inside librdkafka (2.16.2) can give a consumer records again after a rebalance: its last record, or a partition from its start if the group had no committed offset when that member first got it. Nothing is lost.

**Met:** in one fault.

**Test:** `librdkafka-rereads`.

**On Kafka:** `librdkafka-rereads` goes back to offset 0 there too. The race of the last record was seen once, with no broker taking part, and has no case.

**Remedy:** Commit a starting offset before the group's first member joins, which avoids the second race.

**Found by:** a run of the tests.

Two of about 700 runs of `groups::a_consumer_group_rebalances_through_the_loss_of_its_coordinator`, made 48 or 64 at a time, failed on what a member read.

**One record again.** librdkafka paused a partition for a rebalance at offset 2438 while the application was taking that record, and resumed there. No broker took part in that.

**A partition from its start.** A member that was given back a partition began at offset 0, though 680 was committed. That run had no traces, so the following is a cause that gives exactly this
symptom, and not one that was seen in that run.

1. A member gets a partition without a committed offset, and asks for the earliest. The partition is revoked before the answer comes.
2. librdkafka takes the answer for outdated, and asks again 500 ms later, without looking whether it still has the partition (`rd_kafka_toppar_handle_Offset`). It then fetches from offset 0 into a queue that nobody reads.
3. When the partition is given back, it connects that queue to the application just before it declares the queue's contents outdated (`rd_kafka_toppar_op_fetch_start`). On a busy machine the application gets in between.

We ran these steps against librdkafka's own mock broker, with no Shoal at all, and with the client's main thread delayed by 0.3 ms at each lock. With 680 committed, it began at offset 0 in three runs of three. Without step 1 it began at
680 in three of three. If the partition comes back within the 500 ms, no delay is needed, and that is what the case does.

**The client is at fault,** since it does this with no Shoal at all, and every answer that it gets is right. Nor can a broker guard against it. In one history the client asks for the earliest offset and fetches there by mistake. In another the
application has told it to seek to the beginning. ListOffsets and Fetch name no group, so the broker gets the same bytes in both, and must serve the second.

**The search on our side** found no way for OffsetFetch to answer -1, or for Fetch to answer OFFSET_OUT_OF_RANGE, wrongly. It did find [another answer](deposed-leader-knows-no-epoch.md) that makes this client
start over, which is fixed. The test now avoids both races, and fails on any reset of an offset ([replaced tests](../replaced-tests.md#answers-to-clients)).

**The remedy** is shown by `librdkafka-that-starts-at-a-number-rereads-nothing`.
