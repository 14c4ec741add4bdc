# groups-wait-long-under-repeated-faults

**Status:** open, not reproduced. **Kind:** C.

**Feature:** consuming. **Title:** Groups have stood still for 93 s under repeated faults.

**What is left:** Under repeated faults, groups of Java and librdkafka have stood still for up to 93 s, and a producer of kafka-python once for good.

**Met:** in rare faults.

**Found by:** independent checks of the fixes after 0.3.0, on a machine with no idle core.

A group of Java's consumer protocol waited 93 s, and a classic one of librdkafka 61 s. kafka-python hung when a broker was wiped. None was traced, or compared with 0.3.0.

**An attempt to reproduce it.** Three brokers served three groups of Java 4.4 with the consumer protocol, three classic ones of librdkafka 2.16, and a producer of kafka-python 3.0.13, all with stock settings. For 140 s one broker after another was killed, stopped, wiped, paused, cut off or left without power.

| Three runs each | Longest wait for an acknowledged record: Java | Librdkafka | Longest gap of kafka-python |
|---|--:|--:|--:|
| Faults of 4 to 6 s, 3 to 6 s apart | 2 s | 4 s | 5 s |
| Faults of up to 25 s, under 2 s apart | 36 s | 14 s | 25 s |

No group or producer stopped for good. The 36 s were traced in the client's log. The group had its coordinator, and did not rebalance. But the member had sent both its fetch and its request for metadata to the broker without power, and waited out its own 30 s.
By then the next broker was paused, and the wait ended with that pause. So [the clients' time-outs](stock-clients-wait-a-minute.md) add up when silent brokers follow each other. Three of Java's would make 93 s, and one of librdkafka's 61 s, but that is a guess.

**A second attempt, at kafka-python alone.** Ten untuned producers went through 36 kills and wipes of one broker after another. Six more went through 27, with half of them paused meanwhile and 30 resets of connections after each. All went on every time.

One way to stand for good was found: [it never goes back to its seeds](only-the-last-broker-is-listed.md), so it needs one of the brokers that it was last told of. Whether that is what was seen is not known.
