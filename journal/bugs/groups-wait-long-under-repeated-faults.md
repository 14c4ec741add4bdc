# groups-wait-long-under-repeated-faults

**Status:** open, not reproduced. **Kind:** C.

**What is left:** Under repeated faults, groups of Java and librdkafka have stood still for up to 93 s, and a producer of kafka-python once for good.

**Met:** in rare faults.

**Found by:** independent checks of the fixes after 0.3.0, on a machine with no idle core.

A group of Java's consumer protocol waited 93 s, and a classic one of librdkafka 61 s. kafka-python hung when a broker was wiped. None was traced, or compared with 0.3.0.
