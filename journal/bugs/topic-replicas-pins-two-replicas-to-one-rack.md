# topic-replicas-pins-two-replicas-to-one-rack

**Status:** open, no time. **Kind:** E.

**Feature:** admin. **Title:** `topic replicas` pins two replicas to one rack.

**What is left:** While a rack is away or in maintenance, `shoal topic replicas` puts two replicas into one rack, for good. Wait until every rack serves.

**Met:** in one fault.

**Test:** `topic-replicas-pins-two-replicas-to-one-rack`.

**Found by:** an independent check of 0.5.0.

**How it showed.** One rack's loss then stopped 3 of 6 partitions. It breaks Q46.

**The cause,** by reading. `resized` chooses among the brokers that serve, and pins its choice.

**A fix to try.** Let the controller place them.
