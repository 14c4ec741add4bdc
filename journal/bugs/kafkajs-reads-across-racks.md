# kafkajs-reads-across-racks

**Status:** open, no time. **Kind:** E.

**Feature:** consuming. **Title:** KafkaJS never reads from a follower.

**What is left:** KafkaJS reads from leaders, whatever rack it names.

**Met:** in one fault.

**Test:** `kafkajs-reads-across-racks`.

**Found by:** the authors, as the price of [another fix](killed-follower-strands-kafkajs.md).

P109 is broken either way: at a follower, KafkaJS stood still for five minutes after one fault, which was worse. It can go back there once a release of it leaves a preferred replica that is down.
