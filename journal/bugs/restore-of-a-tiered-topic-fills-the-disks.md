# restore-of-a-tiered-topic-fills-the-disks

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** A restored record stays on the disks for a whole `local.retention.ms`, so the restore of a large tiered topic fills them and fails. It takes no fault. A topic has 240 MB in the store and `local.retention.ms=2h`, the least that the guide advises for slow partitions. It is deleted and restored in place, on a disk of 200 MB.

**The cause.** Records age from their arrival, and a restore brings weeks of them within hours. The topic's own local retention applied meanwhile.

**The fix.** While a restore holds a tiered topic, its local retention is a second.

Nothing slows a restore that writes faster than the cluster uploads, and a mirror's first copy keeps the topic's own limits.

**The tests.** The case.

**The cost.** Consumers read most of a restored tiered topic from the store.
