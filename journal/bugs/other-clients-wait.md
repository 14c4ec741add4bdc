# other-clients-wait

**Status:** partly fixed. **Kind:** E.

**Feature:** consuming. **Title:** KafkaJS, kafka-go and Sarama can wait long after a failover.

**What is left:** If its coordinator dies, a KafkaJS consumer that has no partition holds its group up for its `sessionTimeout` of 30 s. Run no more members than partitions. Through a rack's loss, kafka-go's producers wait up to 12 s by a timer of their own, and its consumers report failed commits. On saturated cores, Sarama's consumers have waited up to 27 s, which no test shows. The case `idle-kafkajs-holds-up-its-group` is expected to fail.

**Met:** in one fault.

**Test:** `idle-kafkajs-holds-up-its-group`.

**Found by:** runs of other clients through a rack's loss, which [clients.md](../../docs/guides/clients.md) has.

**The cause.** In KafkaJS 2.2.4 a consumer looks for its coordinator only when it joins, and joins again only on a broker's error. A refused connection merely used up its five retries. It then reported a crash, and waited for its old session.

| Option | Verdict |
|---|---|
| An heir accepts connections at the dead broker's address, and answers NOT_COORDINATOR | Not built. It alone would reach a member without partitions. But heirs [refuse connections for Java's sake](../floating-addresses.md), and every certificate would have to name every address. |
| Refuse one fetch of every such consumer after a fence | NOT_LEADER_OR_FOLLOWER makes it join again, which we had overlooked. But every group would rebalance at every fence. |
| **Refuse only a fetch that follows a pause of 200 ms** | Built, in `api/src/data/fetch/kafkajs.rs`. A consumer that meets an error pauses for longer before it fetches again. Each connection is refused once, within 15 s of a fence. It needs no floating address. A consumer with `readUncommitted` is not recognised, since other simple clients fetch just so. |

The longest wait in seconds, when one rack of three loses power for 35 s under six groups of each kind. Each pair is one run, side by side on a busy machine.

| | 18 partitions, before | After | One partition, before | After | Crashes, before | After |
|---|--:|--:|--:|--:|--:|--:|
| One segment | 23 | 4.4 | 45 | 8.5 | 4 | 0 |
| The same with TLS, and three members a group | 26 | 11 | 39 | 31 | 11 | 0 |
| Behind HAProxy | 22 | 22 | 8.9 | 9.6 | 6 | 6 |

The proxy already leads a dead broker's port to a live one. Its crashes, and its 22 s, come from the reload that the rig makes before the fault.

**The cost.** A consumer that pauses for another reason, such as a dead leader or slow work, joins again for nothing. Some such groups waited up to 5 s longer than before.

**The tests** are the cases `other-clients-wait` and `kafkajs-loses-only-its-coordinator`, and one in `api/tests/api/nudge.rs`. In the first the coordinator also leads partitions, whose move can make the consumer join again by itself.
In the second it leads none. The consumer then joins again after 5 s, and reads after 10.

`idle-kafkajs-holds-up-its-group` left to chance where the partition lay, and whether the second member had joined. It now makes sure of both, and fails on a wait of over 10 s.
