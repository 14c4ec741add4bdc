# two-gateways-deliver-a-record-twice

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** A consumer of KafkaJS whose gateway changes can get a record twice.

**What is left:** If its gateway changes while the old one still serves, a consumer of KafkaJS can be handed a record twice, with no rebalance. Skip offsets that were already seen.

**Met:** in one fault.

**Test:** `two-gateways-deliver-a-record-twice`.

**Found by:** an independent check of the gateway.

**How it showed.** Twelve consumers, each alone in its group, read one topic and had paused another, whose leader moved ten times. With `autoCommit: false`, 31 and 32 of 492 records came twice, and with automatic commits 1. No group rebalanced.
There were none on 0.5.0, nor without the moves. The case renews metadata each second; by default that is every five minutes.

**The cause.** KafkaJS has a fetcher for each broker. An idle one renews the metadata, finds that its broker is the gateway, and fetches the offsets for which the old gateway's fetch still waits. Both are answered. KafkaJS drops the second answer only while it works on the first. A former leader would have refused, but a former gateway serves on.

**A fix to try:** Let a gateway answer a waiting fetch without records once it is no longer the one that its client would be shown.
