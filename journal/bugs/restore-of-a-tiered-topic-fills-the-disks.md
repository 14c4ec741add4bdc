# restore-of-a-tiered-topic-fills-the-disks

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** A tiered topic that is larger than the disks cannot be restored.

**What is left:** A restored record stays on the disks for a whole `local.retention.ms`, so the restore of a large tiered topic fills them and fails. Other topics then take no writes. Give the topic a `local.retention.bytes` before it is backed up.

**Met:** in one fault.

**Test:** `restore-of-a-tiered-topic-fills-the-disks`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** It takes no fault. A topic has 240 MB in the store and `local.retention.ms=2h`, the least that the guide advises for slow partitions. It is deleted and restored in place, on a disk of 200 MB.
The preview says "Nothing will differ". The disk fills, the restore fails 45 s later with KafkaStorageError, and the cluster is Failing, although what was restored can be uploaded.
A second run is refused: "cannot try a topic's configs: No broker can take new partitions". With a local retention of a second, or with `local.retention.bytes`, the same restore ends.

**The cause.** Records age from their arrival, and a restore brings weeks of them within hours. `TopicConfig::local_part_of` applies the topic's own local limits to a copy that is being restored, and the plan never compares the backup's size with the disks.
By reading, a limit that the operator sets meanwhile is unset by the next run (`plan/configs.rs`, `changes`), and a mirror's first copy of a tiered topic has the same fault.

**A fix to try.** Let the uploaded records of a topic that is being restored go at once, or age them locally by their timestamps. Refuse beforehand a restore that cannot fit.

**What was tried.** A local retention of a second while a restore holds the topic (0d28bb763) did not mend the case, since the uploads still went by the topic's own. With those too (f45b46143) it held in one run. That was taken out again, as it had met no seed. It also does not slow a restore that outruns the uploads.
