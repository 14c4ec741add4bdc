# restore-cannot-go-on-beside-a-topic-that-it-let-be-made

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** A whole restore that was interrupted is refused once any client has made a topic. The backup has `auto.create.topics.enable=true`. The restore stops at its question, and says to run it again. Meanwhile the producer of a topic that is newer than the backup reaches the cluster, and so makes that topic.

**The cause.** `auto.create.topics.enable` was restored before the records, and each run demands that every topic is the backup's.

**The fix.** It is restored just before the promotion, after the question. To skip the check in a second run was turned down: an interrupted restore of single topics would then let a whole one into a cluster in use. So a kill in the last moment, with a new topic after it, still takes `--topics '*'`.

**The tests.** The case.

**The cost.** None.
