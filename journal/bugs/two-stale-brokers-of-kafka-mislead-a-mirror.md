# two-stale-brokers-of-kafka-mislead-a-mirror

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [stale-broker-of-kafka-misleads-a-mirror](stale-broker-of-kafka-misleads-a-mirror.md), which lost 56 of 160 records with one broker.

**How it showed.** Of three brokers, the two without the controller were cut off. A topic was then told to keep its records for ever. A forced promotion named a time 9 s after that, and gave the topic a retention of one hour.

**The cause.** Two brokers that listed each other, and gave the same answer, passed for informed. Lists of topics came from any two as well.

**The fix.** `mirror/src/cluster/informed.rs`. A broker of KRaft counts only if it has just passed a DescribeQuorum on to its controller. Lists, configs, rights and groups all come from such brokers.
That request had been turned down, since a broker that is cut off takes a minute to fail it. But nothing need wait for the failure: three brokers are asked, then all, and the first two that succeed count.

| Option | Outcome |
|---|---|
| Ask every broker, and count those that all others list | A mirror that reaches only the stale side is misled, and so is any until Kafka has fenced them. |
| A majority of the brokers | Two of three can be the stale ones. It is kept for ZooKeeper, which has nothing better. |
| **Reach the controller** | Chosen |

**What failed.** The first fix demanded that proof of both brokers, and so refused a healthy Kafka 3.0, whose controller's own broker does not take the request. No case had Kafka 3 with two brokers. One that cannot tell may now second one that can.

**The tests.** The case of this name, `two-brokers-of-early-kraft-are-mirrored`, `two-brokers-on-zookeeper-are-mirrored`, and `two_brokers_that_list_each_other_are_no_witnesses`.

**The cost.** A list of Kafka's topics takes one more round trip. While Kafka has no controller, no cut comes unless every broker answers, and then each look takes 2 s. On ZooKeeper every broker is asked, and a silent one costs those 2 s.

Brokers that cannot show that they are current have [an entry of their own](stale-majority-on-zookeeper-misleads-a-mirror.md).
