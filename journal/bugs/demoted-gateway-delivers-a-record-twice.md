# demoted-gateway-delivers-a-record-twice

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** A consumer of KafkaJS whose gateway is demoted can get a record twice.

**What is left:** If its gateway is demoted, fills up or is cut off from another broker, or recovers from that, a consumer of KafkaJS can be handed a record twice, with no rebalance. Skip offsets that were already seen.

**Met:** in one fault.

**Test:** `demoted-gateway-delivers-a-record-twice`.

**Found by:** reading, while [two-gateways-deliver-a-record-twice](two-gateways-deliver-a-record-twice.md) was fixed.

Such a broker stays listed, so KafkaJS does not end its fetch there before it asks the next gateway. To keep it as the gateway would leave its clients behind a slow or unreachable broker.

An independent check of the work on 0.6.0 showed it. With one link between two brokers cut, twelve consumers got 16 of 480 records twice.
