# send-straddles-a-gateway-that-returns

**Status:** partly fixed. **Kind:** A.

**Feature:** producing. **Title:** KafkaJS can lose one topic of a call to several.

**What is left:** KafkaJS can lose a topic of a `sendBatch()` if its gateway changes while that call takes over 1.5 s to connect, or amid another call's error, and the first gateway then fails. Keep the default `connectionTimeout`, or send to one topic in each call.

**Met:** in rare faults.

**Test:** `slow-connection-straddles-a-gateway-that-returns`.

**Found by:** reading, while [send-to-two-topics-straddles-two-gateways](send-to-two-topics-straddles-two-gateways.md) was fixed.

**How it showed.** As there, but the client's usual gateway returns while the call connects to its stand-in.

**What failed,** on reading. A client learns of a return up to five minutes later, from any broker, so no broker knows which Metadata request precedes the retry. [A fixed id for every gateway](../gateway.md#a-gateway-that-stays) would lose records at the seed.

**The fix.** An answer that may take a client from a gateway which still serves [is held back for 1.5 s](../gateway.md#changing-gateways). No call begins meanwhile, and by default KafkaJS has its connection within one second, or gives it up.

**The tests.** The case of this name, in which the connection needs one more second, and `the_answer_that_takes_a_client_from_a_gateway_that_serves_waits_for_its_calls_to_connect`.

**The cost.** A client's sends and fetches wait 1.5 s when its gateway returns, recovers or is demoted, and once more for each other connection over which it asks.

**Why the rest stays.** No broker sees a connection that is yet to open, so any wait can be outlasted. And a renewal that follows an error does not hold new calls back.
