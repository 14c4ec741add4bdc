# send-to-two-topics-straddles-two-gateways

**Status:** fixed. **Kind:** A.

**Found by:** reading KafkaJS for [the gateway](../gateway.md).

**How it showed.** The case delays a connection by 5 s, takes that broker's leaderships away meanwhile, and then loses its first request. The call is confirmed, and its first topic has no record.

**The cause.** `producer/sendMessages.js` looks up each topic's leaders, and awaits their connections, before it looks at the next topic. New metadata in between splits the call, and [its retry leaves out the broker that has answered](kafkajs-skips-records.md).

**The fix.** The gateway [no longer depends on leaders or topics](../gateway.md#a-gateway-that-stays). So neither a move of leaders nor a concurrent send to a new topic changes it. [A broker that returns](send-straddles-a-gateway-that-returns.md) still does.

**The tests.** The case, and `a_clients_gateway_stays_wherever_the_leaders_move`.
