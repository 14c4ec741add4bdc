# kafkajs-cannot-read-a-whole-partition-without-a-controller

**Status:** partly fixed. **Kind:** C.

**Feature:** consuming. **Title:** Without a controller, KafkaJS can wait for a partition whose replicas all answer.

**What is left:** If its gateway is cut off while there is no controller, a consumer of KafkaJS waits for about half a minute, even for a partition whose replicas all answer.

**Met:** in rare faults.

**Test:** `kafkajs-cannot-read-a-whole-partition-without-a-controller`.

**Found by:** an independent check of the fixes.

**How it showed.** Three brokers of seven heard each other. They held all of one partition, and led another that needed silent brokers. Consumers of KafkaJS got no record of the first in 88 s. No release had this.

**The cause.** [The fix for a minority](two-cut-off-brokers-keep-their-producers.md) refuses the second partition, and KafkaJS drops a whole answer for one partition's error.

**The fix.** If a topic of its fetch has a partition wholly on our side, KafkaJS gets no end and no error for the one that is led in vain. A refusal could send it nowhere better: the other side has no leader for the whole partition, and KafkaJS takes no metadata that lacks one. The first try decided this when the fetch arrived, and failed: a long poll begins before the cut is known.

**The tests.** The case of this name, which failed before.

**The cost.** None that a user meets. As in 0.3.0, a consumer that joins meanwhile, and has no commit for the stopped partition, waits for that partition.

**Gateways brought it back.** A consumer whose gateway was among the silent brokers was refused there, joined its group again, and then read nothing. Such a gateway now hangs up instead. In one run the first record, written 10 s after the cut, still waited 17 s, and the next three did not. That wait was not traced.
