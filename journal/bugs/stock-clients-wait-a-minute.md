# stock-clients-wait-a-minute

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** Unaided clients wait about a minute for a machine without power.

**What is left:** Without the agent, floating addresses or the proxy, untuned producers wait about a minute for a broker whose machine is silent. Nothing is lost. Follow docs/guides/clients.md, or shorten the clients' time-outs. The case `stock-clients-wait-a-minute` shows it, and is expected to fail.

**Met:** in one fault.

**Test:** `stock-clients-wait-a-minute`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A machine without power sends no reset. A client that has written a request to it waits on that socket until its own time-out, and Kafka's protocol gives no other broker a way to interrupt it.
Only something that can speak from the dead address ends the wait, which is what floating addresses and the proxy do ([telling-clients](../telling-clients.md)). Kafka's clients wait as long for Kafka.

In the case, librdkafka's producer writes to a leader that has lost power, and has no answer after 10 s. Its time-out is 60 s, and a slow machine only lengthens the wait, so the case cannot hold by luck. Without the fault it holds.

Kafka 4.4.0 was measured beside Shoal, with the same clients, and [their waits](../../docs/guides/clients.md) were as long or longer.
