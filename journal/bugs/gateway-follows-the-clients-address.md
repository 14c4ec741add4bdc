# gateway-follows-the-clients-address

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** KafkaJS gets records twice if brokers see it at different addresses.

**What is left:** If the brokers see it at different addresses, as behind some NATs and proxies, a consumer of KafkaJS can be handed a record twice, with no fault and no rebalance. Skip offsets that were already seen.

**Met:** in one fault.

**Test:** `gateway-follows-the-clients-address`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** Twelve consumers that asked for metadata each second got 9 of 478 records twice, and in another run 14 of 479. With one address, or with 0.5.0, they got none twice.

**The cause.** The gateway is chosen by a hash that includes the client's address, and KafkaJS asks any broker that it is connected to. So its gateway changes while the last one serves, as in [two-gateways-deliver-a-record-twice](two-gateways-deliver-a-record-twice.md).

**A fix to try:** Leave the address out of the hash.
