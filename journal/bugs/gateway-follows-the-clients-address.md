# gateway-follows-the-clients-address

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** Twelve consumers that asked for metadata each second got 9 of 478 records twice, and in another run 14 of 479. With one address, or with 0.5.0, they got none twice.

**The cause.** The gateway is chosen by a hash that includes the client's address, and KafkaJS asks any broker that it is connected to. So its gateway changes while the last one serves, as in [two-gateways-deliver-a-record-twice](two-gateways-deliver-a-record-twice.md).

**The fix.** The gateway depends on the client id alone.

**The tests.** The case, and `every_broker_shows_kafkajs_the_same_one_leader_and_other_clients_the_true_ones`, in which each broker now sees another address.

**The cost.** All clients of one id share a gateway, and so one broker's capacity. A large fleet needs several ids.

**What lost,** on reading. To drop the address only for an id that has been seen at two needs every broker to know that for good, and a fleet always is.
