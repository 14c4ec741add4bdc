# restore-cannot-go-on-beside-a-topic-that-it-let-be-made

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** A topic that is made during a restore bars its second run.

**What is left:** A whole restore that was interrupted is refused once any client has made a topic. `--topics '*'` ends it, but without quotas that had yet to come.

**Met:** in one fault.

**Test:** `restore-cannot-go-on-beside-a-topic-that-it-let-be-made`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** The backup has `auto.create.topics.enable=true`. The restore stops at its question, and says to run it again. Meanwhile the producer of a topic that is newer than the backup reaches the cluster, and so makes that topic.
The second run says "this cluster has topics of its own; use a new one", and no restored topic takes writes.

**The cause.** `Store::restore` (`mirror/src/backup/restoring.rs`) sets that setting before it copies the records, and checks on each run that every topic is the backup's.

**A fix to try.** Skip that check once a restore of this backup has begun, and set the setting last.
