# restore-ends-a-quiet-idempotent-producer

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** A restore ends the idempotent producers that were quiet meanwhile.

**What is left:** An idempotent producer of librdkafka that wrote before and after a backup fails for good at its first write to the restored topic. Restart producers after a restore, too.

**Met:** in one fault.

**Test:** `restore-ends-a-quiet-idempotent-producer`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** It takes no fault. A topic is deleted and restored in a cluster in use. The producer's next write gets OUT_OF_ORDER_SEQUENCE_NUMBER, which is fatal in librdkafka, and so ends its writes to all other topics too. Nothing is confirmed wrongly.
The same producer goes on if the topic is made again empty, or if a write of its own was refused during the restore. The guide tells the operator to restart only consumers.

**The cause.** By reading, the restored batches give the log each producer's state as of the backup, and the producer's next sequence lies beyond that.

**A fix to try.** At a restore's promotion, treat each known producer as one that has outlived its topic.
