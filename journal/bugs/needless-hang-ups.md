# needless-hang-ups

**Status:** fixed. **Kind:** E.

**Found by:** [an independent check](../check-of-the-standby-and-hang-ups.md) of [the fix of a hang](librdkafka-hangs-after-a-blackout.md).

**How it showed.** The hang-ups that free a stuck transactional producer of librdkafka also hit healthy clients. One that was over its quota took up to twice as long for a transaction.
And for an hour or two after one had died in a transaction, idle connections of that library from its address were closed, which ends `kcat` on a cluster of one broker.

**The causes.** Offsets that wait behind throttled writes looked like offsets that would never be sent. And nothing told a dead producer from one that was cut off.

| Option | Verdict |
|---|---|
| Spare a muted connection | It was our first guess, and wrong. The client has a connection of its own for its coordinator. The muted one is another, often to another broker. |
| **Excuse a producer that has a quota, while nothing has failed** | Built. Every broker knows the quotas. The excuse holds if the producer has just started, or its last offsets arrived, and since then it has kept its connection, its group has not moved, and no broker has left. It ends at the transaction's time-out. |
| Excuse every producer in that way | It would also spare one with a round trip of 2 s. But a client can drop its brokers in ways that we cannot see, and would then wait for its time-out. |
| Forget a producer at its time-out | The client's call has no time-out, so one that returned after a longer outage could hang for good. |
| **After the time-out, await only a producer that is heard of** | Built. Whenever librdkafka loses its coordinator, it asks some broker for it by its transactional id, as its debug log shows. That broker tells the coordinator, which awaits the producer for another minute. So does a new coordinator. |

**A first form brought the hang back.** It excused any producer that had committed over its connection, and paid no heed to brokers that left. But a commit may be repeated to a new coordinator, after the group's has died too.
An independent check saw producers with a quota hang until their time-out, in 2 of 13 faults. With the present rule, the same check saw no wait over 3 s in 135 faults. A throttled producer may be hung up on in the one transaction after a fault.

The message is an `Ask` about the coordinator's own partition, which an older broker refuses without effect.

**The tests.** The two cases of `needless_hang_ups.py`, and four tests in `transaction_coordinator/hang_ups.rs`. We also cut twelve real producers off for longer than their time-outs.
None hung in four runs, even with the library's name hidden, so that case could not fail and was not kept.

**The limit.** Until a dead producer's transaction times out, idle connections like its own are still closed, five at most. Waiting to hear of it from the start would spare them, but the message can be lost in the very failure that makes the client hang.
