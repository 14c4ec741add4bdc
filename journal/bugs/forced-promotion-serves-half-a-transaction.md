# forced-promotion-serves-half-a-transaction

**Status:** partly fixed. **Kind:** B.

**What is left:** A forced promotion amid a long backlog, such as the first copy, can leave transactions in part, and then says so and ends with 1. Before cluster version 11 it does not say so, and adds no lacking marker.

**Met:** in rare faults.

**Test:** `promotion-amid-a-backlog-tears-transactions`.

**Found by:** an independent check of 0.3.0.

**How it showed.** A transaction wrote to two topics, of which the mirror could read one. After a forced promotion a committed reader got two records of one and one of the other. With a mirror that was killed under load, 11 of 69 transactions were torn.

**The cause.** Partitions were copied apart, each with its markers.

**The fix.** [A commit marker waits](../whole-transactions.md#a-forced-promotion) until all records of its transaction are at the target. The target notes which markers belong together, and a forced promotion adds those that are lacking.

**The tests.** The case; `busy-standby-has-whole-transactions` and `busy-standby-of-kafka-has-whole-transactions`, which both failed before; `standby-is-whole-again-after-a-backlog`; and the seeds of `mirror/src/whole/tests.rs`.

**The cost.** A commit reaches the standby some tenths of a second later. While any partition cannot be copied, no transaction is committed there, and what follows a held marker waits too. A mirror holds up to 256 MB more, and makes up to ten entries a second in the target's metadata.

With some of Kafka's producers, [clocks tell the markers apart](kafkas-older-markers-are-tied-by-clocks.md).
