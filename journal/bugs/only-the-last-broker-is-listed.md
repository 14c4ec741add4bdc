# only-the-last-broker-is-listed

**Status:** open, not reproduced. **Kind:** C.

**What is left:** After a whole cluster has stopped, librdkafka may need the broker that stopped last.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** After a whole cluster stops, librdkafka may know only the last broker, and needs that one back.

**A fix to try:** A stopping broker answers no Metadata once most have stopped.

**What was tried.** Three brokers stopped one by one, and 24 untuned producers of the cases' librdkafka were each told of only the last. The other two returned, and went on after `shoal gone`. Every producer wrote again, in both of two runs. Consumers and older versions were not tried.
