# concurrent-kafkajs-never-recovers

**Status:** open, no time. **Kind:** C.

**Feature:** producing. **Title:** After one fault, concurrent sends of an idempotent KafkaJS keep each other refused.

**What is left:** If its concurrent sends each go to several partitions, an idempotent KafkaJS can get next to nothing through after a cut link or a restart, with NOT_ENOUGH_REPLICAS. It recovers only by chance. Make the producer anew, or send one call at a time.

**Met:** in one fault.

**Test:** `concurrent-kafkajs-never-recovers`.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** Each producer had four or eight sends under way, each with one record for two or three of six partitions. After a link between brokers was cut for 8 s, all four fell from 60 sends a second to one or none, for the minute that was watched.
In three more runs one, two and four of four were stuck after 30 to 50 s, and a clean rolling restart left one of four so. The cluster was Healthy. Failed sends were stored in part, and a few twice.
Sends to one partition or to all six recovered. So did all after the cut on 0.5.0. That breaks P15 and P59.

**The cause.** [An overtaking send](../overtaking-sends.md) is refused in one partition, while its other batches are stored. KafkaJS takes back the sequences of those too. So the next send overtakes there, is stored elsewhere, and so on, each time for 5 s more.

**A fix to try:** Refuse such a request whole, before any batch goes to its leader. The gateway's `Rewinds` knows which partitions await a retry.
