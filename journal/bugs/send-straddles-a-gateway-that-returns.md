# send-straddles-a-gateway-that-returns

**Status:** open, no time. **Kind:** A.

**Feature:** producing. **Title:** KafkaJS can lose one topic of a call to several.

**What is left:** KafkaJS can lose a topic of a `sendBatch()` if, while that call connects, a concurrent one learns that a broker is back or has changed its state, and the first gateway then fails. Send to one topic in each call.

**Met:** in rare faults.

**Test:** `send-straddles-a-gateway-that-returns`.

**Found by:** reading, while [send-to-two-topics-straddles-two-gateways](send-to-two-topics-straddles-two-gateways.md) was fixed.

**How it showed.** As there, but the client's usual gateway returns while the call connects to its stand-in.

**What failed,** on reading. A client learns of a return up to five minutes later, from any broker, so no broker knows which Metadata request precedes the retry. [A fixed id for every gateway](../gateway.md#a-gateway-that-stays) would lose records at the seed.
