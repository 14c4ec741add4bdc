# forced-promotion-serves-half-a-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** A transaction wrote to two topics, of which the mirror could read one. After a forced promotion a committed reader got two records of one and one of the other. With a mirror that was killed under load, 11 of 69 transactions were torn.

**The cause.** Partitions were copied apart, each with its markers.

**The first fix.** In 0.4.0 [a commit marker waited in memory](../whole-transactions.md#a-forced-promotion) until all records of its transaction were at the target. A backlog over 256 MB did not fit, and was written as it came. A promotion amid one still tore transactions.

**The fix.** A commit marker waits in [the topic's stage](../mirror-cuts.md), which holds a backlog of any size, until a cut covers it. A forced promotion aborts what no cut covers, and refuses amid a first copy.

**The tests.** `busy-standby-has-whole-transactions`, `busy-standby-of-kafka-has-whole-transactions`, `promotion-amid-a-backlog-tears-transactions`, `promotion-amid-a-first-copy-is-refused`, and every seed of the simulator.
