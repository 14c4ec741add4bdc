# stale-broker-of-kafka-misleads-a-mirror

**Status:** fixed. **Kind:** A.

**Found by:** an independent test of [the cuts](../mirror-cuts.md). 0.4.0 loses the compacted records too.

**How it showed.** One broker of a Kafka was cut off from its peers, and the mirror still reached it. A topic had stopped being compacted, but the standby went on compacting it: after a planned promotion
that ended with 0 it lacked 56 of 160 records. A retention of for ever was promoted as one hour. A group that had been taken back to 10 was promoted at 50, with a time 7 to 14 s after that seek.

**The cause.** The mirror read configs from any one broker, and kept the first of two brokers' answers for a group. A broker of Kafka answers from what it last knew, for as long as it is cut off.
[The list of topics](unlisted-topic-passes-for-deleted.md) had been guarded against that, and nothing else. The model's source always answers from the present.

**The fix.** `crates/mirror/src/cluster/informed.rs`. A broker counts only if the others still list it. Configs, ACLs and users need the same answer from two, in different racks if there are any. A group that two brokers list is read again.
Until Kafka has fenced the broker, a cut that meets a difference waits.

**What failed.** The first fix gave up an attempt whenever the stale broker had answered one of its look-ups. Cuts then came every 4 to 12 s, in place of each second. It now asks again by the view of a broker that the others list.

**What was turned down.** DescribeQuorum would show whether one broker is current, whatever else is cut off. It needs KRaft and a right on the cluster, and a broker that is cut off takes a minute to fail it.

**Mended later.** [Two brokers that were cut off together](two-stale-brokers-of-kafka-mislead-a-mirror.md) could still agree on the past.

**The tests.** `stale-broker-of-kafka-keeps-a-short-retention`, `deposed-coordinator-of-kafka-undoes-a-seek`, and the other cases of their file.
