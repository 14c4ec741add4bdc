# send-to-two-topics-straddles-two-gateways

**Status:** open, no time. **Kind:** A.

**Feature:** producing. **Title:** KafkaJS can lose one topic of a call to several.

**What is left:** KafkaJS can lose a topic of a `sendBatch()` if, while that call connects, a concurrent one learns of another gateway, and the first gateway then fails. Send to one topic in each call.

**Met:** in rare faults.

**Test:** `send-to-two-topics-straddles-two-gateways`.

**Found by:** reading KafkaJS for [the gateway](../gateway.md).

**How it showed.** The case delays a connection by 5 s, takes that broker's leaderships away meanwhile, and then loses its first request. The call is confirmed, and its first topic has no record.

**The cause.** `producer/sendMessages.js` looks up each topic's leaders, and awaits their connections, before it looks at the next topic. New metadata in between splits the call, and [its retry leaves out the broker that has answered](kafkajs-skips-records.md).

**A fix to try:** A client's gateway must change when that fails, and the second gateway sees a sound request. Brokers could refuse for good the next Metadata request of a client whose gateway has just changed, as [0.5.0 did for every move](../split-sends.md).
