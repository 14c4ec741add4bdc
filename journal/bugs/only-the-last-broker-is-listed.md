# only-the-last-broker-is-listed

**Status:** open, not reproduced. **Kind:** C.

**What is left:** After a whole cluster has stopped, librdkafka may need the broker that stopped last.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** After a whole cluster stops, librdkafka may know only the last broker, and needs that one back.

**A fix to try:** A stopping broker answers no Metadata once most have stopped.
