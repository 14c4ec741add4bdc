# stale-majority-on-zookeeper-misleads-a-mirror

**Status:** fixed. **Kind:** A.

**Found by:** reasoning, as the rest of [two-stale-brokers-of-kafka-mislead-a-mirror](two-stale-brokers-of-kafka-mislead-a-mirror.md).

**How it could show.** Most brokers of a Kafka on ZooKeeper are cut off from their controller, and the mirror reaches no other. Its cuts could then lack new topics and commits. On KRaft, two brokers that regained their controller together passed for current before they had its log.

**The cause.** A broker on ZooKeeper has no request that it passes on to its controller, so the mirror took the word of a majority. On KRaft it asked only whether the controller is reached.

**The fix.** On ZooKeeper the controller is one of the brokers, and a stale broker still lists it. So every broker that a witness lists must answer, and one that names itself as the controller is the first witness.
On KRaft a broker counts once DescribeQuorum shows that it has fetched all that was committed at the first question. That takes Describe on the cluster. Without it, reaching the controller still counts.

**The tests.** `on_zookeeper_a_majority_is_no_witness_without_every_broker_that_it_lists` and `on_kraft_a_broker_that_has_yet_to_fetch_the_log_is_waited_for`. No real Kafka on ZooKeeper was cut in two. `two-brokers-on-zookeeper-are-mirrored` and `two-brokers-of-early-kraft-are-mirrored` show that well ones are still mirrored.

**The cost.** On ZooKeeper no cut comes while a dead broker is still listed, which is 18 s by default, or while the mirror cannot reach a live one.
