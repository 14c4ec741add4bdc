# two-gateways-deliver-a-record-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the gateway.

**How it showed.** Twelve consumers, each alone in its group, read one topic and had paused another, whose leader moved ten times. With `autoCommit: false`, 31 and 32 of 492 records came twice, and with automatic commits 1. No group rebalanced.
There were none on 0.5.0, nor without the moves. The case renews metadata each second; by default that is every five minutes.

**The cause.** KafkaJS has a fetcher for each broker. An idle one renews the metadata, finds that its broker is the gateway, and fetches the offsets for which the old gateway's fetch still waits. Both are answered. KafkaJS drops the second answer only while it works on the first. A former leader would have refused, but a former gateway serves on.

**The fix.** The gateway [no longer depends on leaders or topics](../gateway.md#a-gateway-that-stays), so it changes when a broker comes or goes. KafkaJS then ends all its fetches before it asks the new one.

**The tests.** The case, and `a_clients_gateway_stays_wherever_the_leaders_move`.

**The cost.** A topic with one leader now pays the hop too. [A demoted gateway](demoted-gateway-delivers-a-record-twice.md) is still left while it serves.
